# A woken machine trusts a member whose clock it never read

**Found by** a model that tested the operator's tools.

**It showed** when one machine of three was suspended with its clocks, a second after another had returned that had been down since the first one started. On waking it took a revoked token and an expired one. Their commits were dated 35 s in the past, so `snapshot(at=)` showed them for a time before they were sent. It also showed once just after a cluster's start. With 12 s between the return and the suspension, both are refused. libfaketime held the clocks still.

**Cause.** By reading: `Vigil._has_leapt` is false for a member with no earlier reading, and `_poll` counts that as a vote that this machine has not slept. With its own member that is a majority, which outvotes the one that saw the leap. A member is first read up to 10 s after it comes, or never while its answers take over 0.5 s. Members that join during the sleep would count likewise.

**Fix.** Such a member counts only once every member that was read before has answered or failed, and none saw a leap. A machine that reaches no member that it has read still cannot know.

**Test.** `test_a_member_whose_clock_was_never_read_outvotes_no_other`, and `scripts/woken_machine_trusts_a_member_whose_clock_it_never_read.py`.
