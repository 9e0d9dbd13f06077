# A damaged object held up the rebuild of a dead machine

**Found by** a storm of the simulator.

**How it showed.** The move never ended. One object, which nobody needed, had just k fragments left, and one of them was damaged.

**Cause.** A move passes what only a dead machine could complete. But it went by the fragments that are listed, sound or not.

**Fix.** Once the read has failed, fragments that are known to be damaged do not count.

**Test.** The storm "dead" with seed 2, in `tests/simulation/test_moves.py`.
