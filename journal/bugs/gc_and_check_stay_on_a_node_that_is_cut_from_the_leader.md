# `gc` and `check` stayed on a node that was cut from the leader

**Found by** a model that ran clusters under faults. 0.5.0 has it too.

**How it showed.** The link between the leader and one follower went down. Calls on that follower raised `Unavailable` after over a minute, though either other node could do them.

**Cause.** The polls of a stalled job were refused only if the objects were out of reach. The fix for a node that is cut from the bucket had overlooked the refs.

**Fix.** Such a poll reads the refs too, so the client turns to another node.

**Cost.** When no node has a leader, these calls now end at the client's `timeout`, as others do.

**Test.** `test_polls_are_refused_by_a_process_that_cannot_reach_the_refs` in `tests/simulation/test_cut_links.py`.
