# The fault test read a trunk that nobody had made

**Found by** a model that reran the fault tests.

**It showed** as a false alarm, "no branch clips5/main", with seed 702 at 150 s. The store was right.

**Cause.** A new trunk of clips begins every 30 s. If the load ended just then, the last reads asked for one that no client had created.

**Fix.** They first send its creation under its op id, as the load's readers do. Every trunk is still read and judged.

**Test.** `tests/faults/test_clips_read_back.py`.
