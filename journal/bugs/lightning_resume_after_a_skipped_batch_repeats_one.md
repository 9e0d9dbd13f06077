# A resume repeated a batch after a skipped first one

**Found by** a model that tested the training connectors.

**It showed** as steps 3, 4, 4, 5.

**Cause.** Lightning calls no `on_train_batch_start` for a batch that is `None`, so the pass's start was tied to a later step.

**Fix.** It is tied to the step at which the epoch began or resumed. A checkpoint of 0.7.0 is corrected where it shows the fault: if the loader has a length, or in the first epoch.

**Test.** `tests/pytorch/test_lightning_loaders.py`.
