# Garbage did not level off under steady forced deletes

**Found by** a model that watched three nodes through 37,000 forced deletes of 20 kB each.

**How it showed.** A node's objects peaked at 34, 126, 188 and 285 MB before successive full collections, and had reached 246 MB again when the run ended. Each collection freed the garbage, but came later than the last.

**Cause.** A full collection rested for 20 times as long as it had taken, and took longer for more garbage. Once freeing a branch took over a twentieth of the time between deletes, each found more than the last, without end.

**Fix.** The rest shrinks in proportion if the last collection freed over 10,000 packs (`collect/full.py`). So the garbage adds a bounded time to it, and levels off wherever the collector is quicker than the writers.

**Cost.** A store with that much garbage spends over a twentieth of its time in full collections.

**Test.** `tests/simulation/test_garbage_levels_off.py`, with smaller limits. Its peak fell from 356 branches and rising to a steady 77. The run on real nodes was not repeated.
