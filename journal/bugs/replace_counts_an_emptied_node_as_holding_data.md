# `replace` gave up the only copies

**Found by** a model that tested fragments and moves.

**How it showed.** Two of five nodes were stopped, and a third lost its objects. Both could be replaced, and 35 of 50 pinned clips were gone.

**Cause.** The guard asked only whether a supervisor answered. The move then passed whatever only those machines could complete.

**Fix.** A node notes that it has lost objects until it is whole, and the one guard asks for that. Behind the guard, [the move itself holds on](../moves-give-nothing-up.md). That costs one look for each published object before a dead machine leaves.

**Test.** `tests/cluster/map/test_safety.py`, `tests/simulation/test_last_copies.py` and `tests/cluster/node/test_held_moves.py`.
