# A backup that was slower than the writers failed beside forced deletes (open if it may not write)

**Found by** the design of [backups](../backups.md), and repeated in the simulator. 0.5.0 has it.

**How it showed.** Jobs were written, deleted by force and collected faster than the backup copied. It failed after 20 passes with "the collector overtook the copy". The last whole backup stayed as it was.

**Cause.** A pass copies one instant, and held the collector back for 120 s at most. If the collector took something first, the next pass started from a later instant, which had more to copy.

**Fix.** From its second pass on, a backup holds the objects of its instant for as long as it runs (`collect/holds.py`). Only their deletion waits. Epochs close, op records leave the refs, `gc` returns, and later garbage is freed.
A hold lapses after 10 s of silence. A full collection becomes due once the last one has ended.

**Wrong guess.** A long hold seemed to mean that `gc` waits for hours and that op records pile up. That came from holding the epochs open, which a copy does not need.

**Cost.** While such a pass runs, or hangs, the store keeps up to all that it had at that instant. `gc` says so. Each deletion of the collector's reads the holds first.

**Open.** A process that may only read a folder cannot leave a hold there. Its error says so.
No way of copying can make up for that. If every instant has objects that are deleted sooner than they can be read, only the collector can help. It must then hear of the reader, and a reader that changes nothing in the folder cannot be heard on another host.

| not built | why |
| --- | --- |
| A shared lock on the refs as a hold, which needs only the right to read | It would not reach another host's collector, nor lapse while its holder is paused. |
| Leaving out the branches that were deleted meanwhile | The backup would be a state that the store never had. |

**Test.** `tests/simulation/test_slow_backups.py`, with 3 passes for the 20. The backup that may not write is an expected failure.
