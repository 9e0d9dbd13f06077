# A place from the last epoch skipped batches of the next

**Found by** a model that tested the upgrade (the `seek`), and the seeded test of loaders (the state).

**It showed** as a short or empty epoch after a resume from an epoch's last step.

**Cause.** Lightning goes on in the next epoch, but the program's `done` or the loader's state is of the one before.

**Fix.** Such a `seek` is refused. The state of torchdata's loader is left out of that checkpoint, and any other that empties the epoch is refused.

**Test.** `tests/pytorch/test_lightning_loaders.py`.
