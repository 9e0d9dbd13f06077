# A look at one batch spoiled a run with persistent workers

**Found by** a model that tested the training connectors.

**It showed** on two ranks as 24 of 48 rows twice and 24 never, and as one order for all epochs.

**Cause.** The workers began before the trainer and the process group, and kept what they knew then.

**Fix.** The rank [briefs its workers before each pass](../a-loader-proves-its-place.md), with or without Lightning. A look during a fit gets workers of its own, which costs their start.

**Test.** `tests/pytorch/test_lightning_loaders.py` and `tests/pytorch/test_torch_datasets.py`. The older seeded tests never read a loader outside `fit`.
