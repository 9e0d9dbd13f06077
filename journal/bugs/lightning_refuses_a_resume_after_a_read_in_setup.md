# A read in `setup` made an epoch's end unresumable

**Found by** a model that tested the training connectors.

**It showed** as a refusal that blamed `estimated_stepping_batches`.

**Cause.** Any dataset's pass was taken for the training loader's.

**Fix.** Only what Lightning's fetcher asks for counts.

**Test.** `tests/pytorch/test_lightning_loaders.py`.
