# Proving that a key of a folder's refs is absent

**Problem.** [Rows have checksums](checksums-in-a-folders-refs.md), but a row that damage hides is never read. SQLite's own check finds that, and runs only now and then. In between, a process that had the folder open took a pin or an op record for absent.
A sweep against a model showed more: a commit could replace the wrong row, pass a guard by a damaged value, or give a revision twice. Through a `Store`, it also hung a read.

| option | verdict |
| --- | --- |
| Each row names the next key, under its checksum | Not built. An insert or a delete rewrites the row before it, whose value may be large. The checksum needs a call into Python inside the commit. |
| A count or a sum of all rows | Not built. Only a read of all rows can be compared with it. Sums by hash prove no range. |
| Checksums over pages | Not built. They need a VFS inside whichever SQLite the program's Python has. |
| Check the whole file before each answer | 128 ms for 100,000 rows. |
| **A second index of the keys** | Chosen. SQLite keeps it, and it shares no page with the first. |

- A read is one statement over both indexes. The second gives the rows' checksums, which must be those of the rows that the first gives. That proves an absent key, and both ends of a range.
- A commit compares both for each of its keys, `rowid` included. With one flipped `rowid`, a replacement would delete another key from *both* indexes, and leave no trace.
- A guard by value also sends its digest, so that SQL alone can tell a changed value from a damaged one.
- The count of commits is stored with its complement.

**Sweeps.** A file of 300 keys is opened and checked, then harmed, and then gets 40 random reads and commits and a full read. `tests/storage/test_damaged_refs.py` has the harness. A refusal counts only if it names the damage.

| harm | cases | wrong before | right now | refused now | wrong now |
| --- | --- | --- | --- | --- | --- |
| A bit anywhere, half of them in pages' headers | 2,000 | 171 | 436 | 1,564 | 0 |
| A bit in an index or an inner page | 2,000 | 329 | 452 | 1,548 | 0 |
| Each bit of the file's header | 864 | not run | 578 | 286 | 0 |
| A bit of the schema, and then a new connection | 1,574 | not run | 493 | 1,081 | 0 |
| A bit in the `-wal` | 1,000 | not run | 789 | 211 | 0 |
| A sector or a page zeroed, or overwritten by another | 1,000 | not run | 79 | 921 | 0 |

In 400 more under an open `Store`, a pin, a listing, a second pin of that name and a replayed op id were right in 164 and refused in 236. Seven bits of the header at first gave "attempt to write a readonly database", which now counts as damage.

**Cost.** The checks first took a commit from 367 to 563 µs. Nearly all of that was compiling the triggers, which a script does anew each time. So a batch is now one prepared statement, with its steps as JSON and its bytes as one blob.
It takes Python's interpreter lock five times, where the script took it three.

**On a full disk.** A folder of 0.8.0 with 2.4 MB of refs was upgraded and collected with no block free, in [lent room](lent-room.md). With 24 MB, writes were refused as "disk is full", reads went on, and 0.8.0 could still collect it. Leaving the checksums for later would have made two kinds of format 6, so the manual says to collect first.

**Left.** Damage that hides one key in both indexes at once is found only by the next check, if then. Nothing checks the `-shm` while it is in use: of 40 flips there none gave a wrong answer, but a sweep of 600 did not end within its minute. A folder of an earlier format has no second index until its first write.
