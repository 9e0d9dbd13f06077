# After one commit by a fast clock, answers about the past changed again

**Ended,** or answered otherwise, by [stamps that alone decide](../answers-about-a-time.md). The rest of this page describes 0.6.0, and its tests.

**Found by** a model that tested the sealing of branches.

**It showed** beside a writer: `snapshot(at=)` gave one commit, and later another.

**Cause.** A head that is dated in the future seemed to settle every time, so nothing was sealed. But the search then goes by the commits' recorded clocks, which no seal raised.

**Fix.** While the head's stamp is ahead, its recorded clock says whether to seal. A seal raises the next commit's clock too.

**Cost.** Such a branch is sealed as any other is.

**Test.** `tests/client/test_the_past_stays.py`.
