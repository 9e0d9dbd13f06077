# A resume on other rows was not refused

**Found by** a model that tested the training connectors.

**It showed** as 50 of 200 rows twice after one transcript was corrected.

**Cause.** The checkpoint had a count of rows and only some arguments.

**Fix.** It names each source's commit, the filter, `duration`, `order` and the shard. The cost is that a pin's copy resumes only from an epoch's end.

**Test.** `tests/pytorch/test_lightning_loaders.py`.
