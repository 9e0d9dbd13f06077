# After a passing disk error, the next backup vouched for files that never reached the disk

**Found by** a model that tested for lost data, with a thin volume that filled up.

**How it showed.** The rerun, even with `--verify`, said that the backup was whole. After a remount its files were zeros.

**Cause.** A long run writes small files unsynced, and syncs once. Linux keeps the pages of a failed write in its cache, marked clean. The rerun read those, and its sync had nothing to write.

**Fix.** Files are synced and dropped from the cache before they are verified. A run also reads back what it wrote unsynced, before it publishes:
`syncfs` reports a failure only if no other program has been told of it yet, and before Linux 5.8 never. The sums of 0.5.0 no longer count.

We first kept the folder open from the first write, so that its `syncfs` would see every failure. Reading back needs no such faith.

Since 0.7.0 [every file is synced by itself](../backups-that-build-on-the-last.md), so only those of a failed run are read back.

**Cost.** A long run reads its small files once from the disk. The first run over a backup of 0.5.0 reads all of it.

**Test.** `tests/backup/test_failing_disks.py`.
