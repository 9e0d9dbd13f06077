# A resume is checked on the first rank alone

**Found by** a model that tested the connectors.

**It showed** as a wrong `seek` that the second rank obeyed. Every rank also got the first one's state.

**Cause.** Lightning writes only the first rank's checkpoint.

**Fix.** It now has [each rank's record](../a-loader-proves-its-place.md#the-other-ranks). Without those, only a plain loader resumes inside an epoch. On another number of ranks a state is refused, and each rank's `seek` must go on from the places of all the old ranks.

**Test.** `tests/pytorch/test_torch_ranks.py` and `test_unproven_seeks.py`.
