# A seek is believed with a checkpoint of 0.7.0

**Found by** a model that fixed the training loaders.

**It showed** as skipped or repeated rows, when a wrapper's `seek` was off after a resume from inside an epoch that 0.7.0 saved.

**Cause.** That checkpoint has no mark of what the datasets had given.

**Fix.** The resume reads the checkpoint's steps again from the epoch's start, and holds the `seek` against the mark of the last. On other ranks, only a `seek` by one batch for each step is accepted. The cost, once: the loader makes as many batches as the epoch had had, and up to 64 more.

**Still believed** is a `seek` that cannot be read again: of a loader that reads otherwise each time, holds a begun iterator, seeks in its own pass, or feeds `dataloader_iter`. So is a loader's state. For a `MapDataset`, 0.7.0 saved nothing of the rows, so the checkpoints of a state that leads to the next batch and of one that does not can be the same bytes. To refuse both would refuse the guide's own recipe.

**Test.** `tests/pytorch/test_unproven_seeks.py`, where the case of a state is expected to fail.
