# A resume emptied other datasets

**Found by** a model that tested the training connectors.

**It showed** as 0 of 24 rows in `on_fit_start`.

**Cause.** When Lightning went back into a finished epoch, every pass that began was made empty.

**Fix.** Lightning's fetcher is emptied, and no dataset is.

**Test.** `tests/pytorch/test_lightning_loaders.py`.
