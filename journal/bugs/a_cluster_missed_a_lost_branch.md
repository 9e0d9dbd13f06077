# A cluster missed a lost branch or delete

**Found by** the model that listed the known bugs.

**It showed** as a cluster that served, and collected, with no word, after all its journals went back by under a second.

**Cause.** Only a stamp showed that, and one is made each second.

**Fix.** Members [note how far they have synced](../marks-for-pins.md#in-a-cluster). At first that note was not synced, so three real nodes still missed a branch after a power cut. It now is, before each acknowledgement, which costs every commit a second sync.

**Test.** `test_journals_that_lack_only_a_branch_are_noticed` and `test_a_cold_start_tells_if_most_journals_have_lost_a_single_batch`. The storms forbid a false alarm. `tests/consensus/test_power_cuts.py` cuts the power at each stage of a commit.
