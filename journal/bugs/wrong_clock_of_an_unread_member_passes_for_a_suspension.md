# The wrong clock of an unread member passes for a suspension

**Found by** a model that tested the fixes of the cluster.

**It showed** on three nodes. One restarts while another is down. That one returns with a clock 20 s fast, and the third dies before the first has read it, which takes up to 10 s. The first then restarts its front and queues, forgets the time, and refuses writes until the dead node is back or the clock is set. At `667260e5` it went on. No answer is wrong.

**Cause.** Since `884d1a2f`, a member that was never read counts as having leapt if its wall clock is over 1 s from all the others.

**Fix.** Such a member is read within half a second of its link coming up. If the other dies before that, the restart is [the price of noticing a suspension](../noticing-a-suspension.md#members-that-were-never-read).

**Test.** `test_a_member_is_read_as_soon_as_it_is_back_and_not_asked_for_until_then`, and [the script](scripts/wrong_clock_of_an_unread_member_passes_for_a_suspension.py). It misses the bug if a poll falls just before the death.
