# `status` allowed a failure that stopped writes

**Found by** a model that tested fragments and moves.

**How it showed.** Just after one of two dead machines returned, a kill stopped writes for 10 s.

**Cause.** It counted that machine's vote, but not whether f + 1 zones of the layout could still take a put.

**Fix.** It counts those too, with the guard's own margins.

**Test.** `tests/cluster/map/test_safety.py`.
