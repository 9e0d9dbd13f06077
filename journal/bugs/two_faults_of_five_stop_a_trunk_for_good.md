# Two faults of five stopped a trunk for as long as they lasted

**Found by** a model that ran clusters under faults. 0.5.0 has it too.

**How it showed.** The leader lost its links to two nodes, and a third node's disk was full. No merge landed for over 60 s, though four nodes reached each other. A paused `home` beside one cut link did much the same.

**Cause.** The leader's queue could not store a pack. Callers then tried just one other home, the first that answered them. It was cut from the leader, and every retry chose it again.

**Fix.** [Callers try every member's home, and remember those that failed](../cut-links.md). The longest gap is now 2.5 s.

**Cost.** A proposal that no home can land is tried on every member, not on two. While the fault lasts, each front tries the leader's home again every 10 s.

**Tests.** In `tests/simulation/test_cut_links.py`, those of the order of homes and of what stays in doubt.
