# A branch that only a sibling held was "not merged"

**Found by** a model that tested merges.

**It showed** for a branch with no commits of its own, whose origin was deleted by force while another fork of that origin held the same commit. Its delete was `NotMerged`.
So was that of a copy of a job which was merged twice and deleted at once, after the job's origin was deleted by force.

**Cause.** Only merges leave a record of who holds a line. A fork leaves none, and the quick delete of a job drops its record unread.

**Fix.** [A plain walk](../what-counts-as-merged.md) before refusing. The delete is guarded by the holder that it finds, so of two copies only one goes.

**Test.** `tests/simulation/test_merged_stays_merged.py`.
