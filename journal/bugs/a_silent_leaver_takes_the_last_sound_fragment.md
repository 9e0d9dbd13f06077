# A silent leaver took the last sound fragment along

**Found by** a model that read the mover of the unreleased work.

**How it showed.** When f fell, the fragments that stayed looked tidy. If they were damaged, the move ended without the one that could mend them.

**Cause.** Only objects with something to give or drop were read back, and a silent machine lists nothing.

**Fix.** Each object that loses an owner to a silent leaver is read back.

**Test.** `tests/simulation/test_seams_of_moves.py`.
