# Under Lightning, the last step of an epoch shorter than the first was refused

**Found by** a model that tested the [refusal for other ranks](lightning_resumed_on_more_ranks_skips_batches.md), which caused it. No release had it.

**How it showed.** Epoch 0 had 24 rows and later ones 12. With `estimated_stepping_batches`, a resume from the last step of epoch 1 raised `InvalidInput`, on the same ranks.

**Cause.** That property makes the loader while the epoch is still 0. The count was compared with its length, though Lightning replaces it before the next step.

**Fix.** Only the loader that will serve the next epoch is compared. `reload_dataloaders_every_n_epochs` says which that is.

**Cost.** With reloads, a refusal comes after `on_train_start`, but still before any step.

**Since.** [A callback](../lightning.md) has replaced all this, and nothing here is open. Its tests are `tests/pytorch/test_lightning_*.py`.
