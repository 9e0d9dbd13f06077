# Under Lightning, a dataset with no `DataLoader` resumed from the start of its epoch

**Found by** a model that fixed [resumes on other ranks](lightning_resumed_on_more_ranks_skips_batches.md).

**How it showed.** `train_dataloader` returned `Batches` itself after `seek`. The epoch's first batches were trained on again, and its last were left out.

**Cause.** Lightning calls `iter` on whatever is no `DataLoader`, to see that it can. That counted as the one pass which `seek` serves.

**Fix.** That call gets an iterator that begins a pass only if it is read. It is known by a private name of Lightning.

**Since.** [A callback](../lightning.md) has replaced all this, and nothing here is open. Its tests are `tests/pytorch/test_lightning_*.py`.
