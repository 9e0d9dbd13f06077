# A backup is one scan of the refs, and the objects that their records name

**Problem.** The only way to keep a store's history was to stop it and copy its disks. A backup must be of one instant,
although `Refs` has no snapshots, and must finish although the collector deletes and replaces objects under it.
The options below that have no figures were reasoned about, not built.

**The instant.** Scanning in pages and mending the result from op records cannot recover a deleted ref's value, and would have
to know every kind of key. But one `scan` is of one instant, and the archive and parking keep the ref store small. So a cut
is a single scan. With 150,212 keys (about 45 MB) on three one-core nodes, a backup that had nothing to send took 2.5 s.
A cut in three scans is planted in the simulator's tests, which catch it.

**The objects.**

| option | why not |
| --- | --- |
| List the source's objects | It costs the whole store each time, and silently omits those on absent nodes. |
| Mark from the heads, as a full collection does | One round trip for each pack of the trunk, in series. It opens packs, lists every parked ref, and drops commits that can still be pinned by id. |
| **Op records and the log** | Kept. The new records are the resident ones and the archive's new segments, so no index is needed. |

**The collector.** A lease for the whole run would keep op records in the ref store for the hours that a first backup takes.
A new kind of root would keep garbage for ever if the backup died. So the first pass holds nothing. If it loses an object, the
next starts from a new cut under [a hold on its objects](bugs/slow_backup_is_overtaken_by_forced_deletes.md). An object that two cuts in a row need, and that neither pass could read, is really lost.

**Writing to a backup** would reuse segment numbers that the store has since given out, so the next run would have to lose
those writes or refuse for good. The folder is read-only instead, and restoring it in place is the explicit way out.

**A restore keeps the target's id.** A new cluster has already marked its disks, and a node that was down would refuse the
backup's id as a wrong disk. The store takes only the secret. It notes a hash of the cut, so that it may go on with the same backup.
The worst hazard was an old process of the empty store: its collector would archive op records under the old secret, where
nobody would find them. So no epoch opens during a restore, and the archiver checks the secret after it has read its fence.
That left a writer that was paused through a whole restore, which [incarnations](incarnations.md) now stop. They replaced the archiver's check.

**Values that hold revisions** (`collector/archived`, `collector/parked`) mean nothing in another ref store. They are left
out, and one round does their work again.

**Figures** are in [the manual](figures-by-feature.md#backups). In the folder, a later run took 0.14 s at 500 cycles and 0.48 s at 5,000, for the
same 5 MB. The likely cause is the resident op records, which the next rounds archive. On the cluster there was no such difference.

## What "whole" means

A later run walked only what was new, and so called a backup whole whose older files had been deleted or cut short.

| option | why not |
| --- | --- |
| Read everything each run | A nightly run would cost the whole store. It stays as `--verify`. |
| Walk everything, and test that each file exists | It reads all op records, and the refs do not give every object's size. |
| Read the files that changed since the last run began | The second run would read all of the first. |
| A list of every file's size and time | It is as large as the backup's listing, and can itself be lost in part. |
| **A sum for each epoch over names, sizes and times of change** | Kept. It is one key, and a run updates it as it writes and deletes. |

So each run lists the backup and calls `stat` on every file, which took 0.14 s for 10,000 files in the page cache, on a busy machine.
An epoch whose sum differs is read again, and the walk then covers the
whole cut. The kernel's time of change moves with any write, even one that puts the time of modification back. It also moves when a backup is
copied, which costs one full read, as does the first run on a backup of 0.4.0. Damage below the file system moves nothing, and the command's last line says what it did not read.

## A store that went back

A later run asked whether the store had been through the backup's instant, by stamps, epochs and the log's end. A store that is put back [passes all three in time](bugs/backup_overwrites_pins_that_the_store_has_lost.md). That was two questions in one.

| question | what answers it since 0.6.0 |
| --- | --- |
| May the backup be replaced? | The store has all its op records. A restored store has them too, so its hash of the cut is no longer asked. |
| What may the run skip? | Keys with the same value, and packs that a tidy, unchanged backup already had, if no full collection lies between. |

Marking from the heads, which was dropped above for its round trips, is now the second step. By then the op records have brought the packs, so it reads them from the folder.

## Limits as built

- Each run reads the ref store whole, which the collector keeps to some tens of MB. With 45 MB, that took 2.5 s.
- After a full collection or a stopped run, the next run lists the backup and reads its op records and packs, to delete what is
  no longer needed. That reads nothing more from the store.
- A backup that may not write to its folder and is slower than the writers, beside forced deletes and full collections, fails after 20 passes.
- One process copies eight objects at a time.

## What a run and a restore do, as of 0.9.0

- Objects of up to 2 MiB are joined into files of about 64 MiB.

- If the collector overtakes a run, the store keeps what it is copying until it ends. In a folder that takes the right to write.

A restore that is repeated on an unchanged store sends what is missing or damaged.
