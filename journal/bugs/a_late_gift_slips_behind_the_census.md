# A late gift slipped behind the census

**Found by** a model that read the mover of the unreleased work.

**How it showed.** With a second change in mid-move and two stalled keepers, no list had an object, and it left with its taker.

**Cause.** Only puts were fenced, and not gifts.

**Fix.** A read-back looks at the fence when it has ended.

**Test.** `tests/simulation/test_seams_of_moves.py`.
