# `cluster add` with one node down filled the disks

**Found by** a model that tested fragments and moves.

**How it showed.** Disks that were 55% full filled within seconds, and writes stopped.

**Cause.** With an owner away, objects are recoded but nothing is dropped. `add` asked nothing about room.

**Fix.** The guard counts old and new fragments together while a machine is down. If one fails later, gifts that lead to no drop stop at a tenth free.

**Test.** `tests/simulation/test_room_for_moves.py` and `tests/cluster/map/test_safety.py`.
