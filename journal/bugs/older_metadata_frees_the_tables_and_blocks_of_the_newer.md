# Older metadata freed the tables and blocks that the newer needs

**Ended** for a folder by [a stamp for each pin, branch and delete](../marks-for-pins.md). The rest of this page describes 0.6.0, and its tests.

**Found by** a model that read the collector, and repeated in the simulator.

**How it showed.** Metadata that lacked the last second was put back and used, and then the newer was put back. Its parked refs or a block of its log were gone, so pins were lost, or the log could not be read.

**Cause.** Only unpublished objects were spared, and only if a pack or a segment was among them. That missed three cases:

- The older metadata replaced a table or a block that both named. Parking does that by itself, and so does a collection after a forced delete.
- The lost second had moved a block or parked refs, and had written no rows.
- In an epoch that was spared whole, the older metadata made the same block under the same name. That counted as new work, and was freed once replaced.

**Fix.** A look notes its epoch. For a week, the collector writes `collector/spared/OBJECT` before it replaces an object of its own from that epoch or earlier, or from one that is spared whole.
Parking waits for the look. A table, block or ledger that the metadata does not know is now a sign of a loss too.

**Cost.** For a week after a cluster's cold start, or after a folder's look found a sign, the replaced tables and blocks stay: at most one more copy of both for each look. They stay even on a full disk. `accept-refs` ends that, and `gc` then frees them if it is short of room.

A folder's look does this only if it finds a sign, and a lost pin, branch or delete leaves none. That case rests on [what every store keeps](older_metadata_after_a_gc_loses_every_pin.md), within its limits.
Every opening is a look, so sparing at each would make `gc` of a full folder need room for a second log.

| not built | why |
| --- | --- |
| Listing all tables and blocks in the look's record | The record would grow with the log, until it could not be written. |

**Test.** `tests/simulation/test_upkeep_of_newer_refs.py`. The folder that lost a pin, and is past those limits, is an expected failure.
