# A simulated seed replayed differently on a busy machine

**Found by** `test_a_seed_replays_exactly_in_another_interpreter`, which failed twice under load.

**Cause.** `index/workshop.py` binds `monotonic` as it is imported, so the simulation left it the real clock. A probe that stalled for 20 ms, in a process that had read from the disk, sent later work to threads. Forcing that gave the very digest of the failures. The hash seed, the garbage collector and the other modules' clocks changed nothing.

**Fix.** The simulation gives that module its clock too. The product is unchanged.
