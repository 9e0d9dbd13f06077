# The journal appended behind a record that only the page cache had

**Found by** a model that tested what survives faults of disks.

**It showed** on ext4 over a thin volume that was full for a moment. After the next boot the journal was damaged, and a salvage lost all 21 later writes.

**Cause.** After a failed write the process ends and loads its files again. Linux keeps the failed pages, marked clean, so it read a whole record, and its sync wrote nothing.

**Fix.** A start writes its last record again, in place. A new file was [tried first](one_full_disk_keeps_a_restarted_cluster_down.md). If that fails, the process ends and the files stay sound.
The object logs had the same mistake, and two with read errors:

- A writer whose append fails drops the log from the cache, and `Disk.inspect` drops the records before it reads them. So nobody gives up a copy for one that the disk lacks.
- A block that could not be read was taken for zeros, and punched out with its live neighbours. It is now left alone.
- A listing that met a read error was remembered, and answered `Absent`. It is now `Damaged`, and the log is read again next time.

**Cost.** A member's start writes one record. `check`, a hand-over and a slow put read logged objects from the disk.

**Test.** `tests/consensus/test_failed_journal_writes.py` and `tests/storage/test_log_faults.py`.
