# `cluster up` gave up on a member that was still starting

**Found by** repeating a test of mix-ups on overloaded cores.

**It showed** as "waiting for the journal's member", a second or two before the cluster served.

**Cause.** Its 20 s of patience began once one member waited, though another's process was still loading.

**Fix.** A member that has yet to answer, and has not failed, counts as progress. The limit of 120 s stays.

**Test.** `tests/cluster/node/test_slow_starts.py`.
