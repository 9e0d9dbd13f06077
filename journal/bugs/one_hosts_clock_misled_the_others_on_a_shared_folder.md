# One host's clock misled the others on a shared folder

**Found by** the model that listed the known bugs.

**It showed** in two ways. A fast host that asked for its present dated all later commits in the future. And a slow host's commit landed in a span that a right one's `log(since=)` had covered.

**Cause.** Two clocks cannot say which of them is wrong.

**Fix.** [The disk's clock decides](../answers-about-a-time.md#the-disk-as-a-third-clock). It cannot help if it is wrong together with the host's.

**Test.** `test_a_host_that_is_far_ahead_of_the_disk_seals_nothing` and the next, in `tests/behaviour/test_wrong_clocks.py`.
