# A backup that is slower than the writers fails beside forced deletes (open)

**Found by** the design of [backups](../backups.md), and repeated in the simulator.

**How it shows.** Jobs are written, deleted by force and collected faster than the backup copies. It fails after 20 passes with "the collector overtook the copy". The last whole backup stays as it was.

**Cause.** A pass copies one instant, and holds the collector back for 120 s at most. If the collector takes something first, the next pass starts from a later instant, which has more to copy.

**Open.** Until a slow copy ends, either the store keeps what was deleted, or the copy loses its instant. Both ways were weighed, and neither was built:

| not built | why |
| --- | --- |
| Holding for as long as the pass moves | `gc` would wait for hours, a full disk could not be freed, and op records would pile up in every member's memory. |
| Leaving out the branches that were deleted meanwhile | The backup would be a state that the store never had. |

**Test.** `tests/simulation/test_slow_backups.py`, an expected failure with 3 passes for the 20.
