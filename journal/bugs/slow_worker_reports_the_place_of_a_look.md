# A slow worker reported the place of a look

**Found by** repeated runs of the seeded test of loaders under load, before the release.

**It showed** as a needless refusal of a resume, though the program had called `seek`.

**Cause.** A persistent worker began the pass of an earlier look so late that it read the trainer's brief, but still used the point from its own start.

**Fix.** A worker uses the point that was current at the brief which it reads.

**Test.** `tests/pytorch/test_slow_workers.py` forces the order.
