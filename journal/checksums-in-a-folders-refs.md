# Checksums in a folder's refs

**Problem.** SQLite has no checksums in its main file. One flipped bit in a pin's name hid the pin: `check` passed, and `gc` deleted its audio. One in its commit id did the same.

| option | verdict |
| --- | --- |
| SQLite's checksum VFS, for whole pages | Not built. Python's `sqlite3` does not have it, and readers of a copy would need it too. |
| `PRAGMA integrity_check` alone | It sees a damaged name, but no damaged id. |
| A checksum in each row alone | It sees the id. But a row that its index no longer finds is never read. |
| Check both neighbours of every absent key | Not built. It costs two seeks for most reads, and misses a damaged count of cells. |
| A second copy of the refs | Not built. It would mend as well as refuse, but doubles each commit's syncs. Backups do that job. |
| **Both of the two, and the WAL's own checksums** | Chosen. |

- The revision is added to the checksum in SQL, where it is drawn. So a batch stays one statement, and a damaged revision shows too.
- The plan was to check the trees only before a collection, `check` and `backup`. But then a hidden pin is `NotFound`, and its name can be taken again. So a process also checks them as it opens the folder.
- SQLite takes a damaged frame for the torn end of a WAL, and drops it with all later commits. Marks show that only if a stamp is among them. Our writers sync the WAL's index, which says how many frames committed, so we verify those before SQLite recovers. It must be before: a recovery rewrites the index, and a second try would pass.
- The check first drops its connection's cached pages. Our first version did not, and passed a flip that the process's other connection would have read.
- The new column fails the commits of 0.6.0 to 0.8.0. At first any commit added it. But a reader commits seals and bundles, and would have shut out an earlier release's writers. So it comes with the change of the store's record.

**Flips.** Each is one bit, in a copy of a folder of 300 keys. Half of the drawn ones lie in the headers of pages or frames. Every bit of each file's header and of the schema was flipped too.

| file | flips | right | refused | wrong |
| --- | --- | --- | --- | --- |
| `refs.sqlite` | 9,856 | 3,160 | 6,696 | 0 |
| A killed writer's `-wal` | 2,588 | 0 | 2,588 | 0 |
| Its `-shm` | 1,288 | 1,288 | 0 | 0 |

In 500 more, of a store in which only a pin held a clip, `gc` deleted nothing that the pin needed. Nor did it in 300 under a process that had the folder open: 218 collections were refused, and no read was wrong. `tests/storage/test_damaged_refs.py` has smaller sweeps.

**A wrong guess.** We meant to advise `REINDEX; VACUUM`. It mended 639 of the 6,696, and gave 9 others wrong answers that no check could then see. So the advice is a backup.

**Cost.** A cycle of branch, import of 100 rows, merge and delete, in memory on three cores, five runs of 300 in turn: medians of 12.1 to 13.5 ms with 0.8.0, and 12.1 to 13.8 ms now. That is within the noise.
The check at opening took 0.9 ms for 1,000 rows, and 128 ms for 100,000. With every row's checksum, it took 2.8 and 269 ms.

**Left.** Rows that were damaged before the upgrade get a checksum as they are. A process that had the folder open could miss a key that was damaged meanwhile. We saw that fail an assertion, and hold a read for ever. [A second index](proving-a-key-absent.md) ended it.

## The checks, as of 0.9.0

Each raises "refs.sqlite is damaged".

| check | when | what only it finds |
| --- | --- | --- |
| A row's checksum (`sqlite_checks.py`) | At every read, and for all rows before each collection, `check` and `backup` | A changed value or revision |
| Two indexes of the keys, which must give the same rows | At every read, and for each key and guard of a commit | A key that one of them hides, or leads to another row, while a process has the file open |
| The complement of the count of commits | At every commit | A revision that would be given twice |
| `PRAGMA integrity_check` | Before each collection, `check` and `backup`, as a process opens the folder, and after any sign of damage | Damage where no call has looked yet, as in the list of free pages |
| The checksums of the frames that the WAL's index counts | Before a recovery, and in a copy | Commits that a recovery would drop |

A folder of an earlier format has only the last two checks, until its first write. Nothing checks the `-shm` while it is in use, since it is then the processes' shared memory.
