# A question about a time failed while a folder's disk was full

**Found by** a model that tested the sealing of branches. No release had it.

**It showed** as `Unavailable` from `snapshot(at=)` and `log(since=)`, while other reads worked. A paused writer that held the lock did the same.

**Cause.** These questions write a seal, and failed with that write.

**Fix.** If the seal fails in a folder, other than for a lock, the question is asked again as by a reader that may not write.

**Cost.** It waits up to 2 s, and its answer has [that reader's gap](snapshot_at_a_past_time_changes_later.md). A first version answered behind a paused writer too, whose commit could then land before that time. Such a question now waits, as a write does.

**Test.** `tests/client/test_the_past_stays.py`.
