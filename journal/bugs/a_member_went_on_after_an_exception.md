# A member went on after an exception

**Found by** reading the code.

**It showed** in no run.

**Cause.** The loop logged an exception from a message or a turn, and went on with a member that might be half changed.

**Fix.** The process ends, and loads its files again.

**Test.** `tests/cluster/journal/test_failing_members.py`.
