# Under Lightning, the end of an epoch that the program cut short was refused

**Found by** a model that tested the [refusal for other ranks](lightning_resumed_on_more_ranks_skips_batches.md), which caused it. No release had it.

**How it showed.** `on_train_batch_start` returned -1. With `estimated_stepping_batches` or `max_steps`, a resume from that epoch's end raised `InvalidInput`, on the same ranks.

**Cause.** Lightning counts that step as processed, and never as completed, so the checkpoint looked like one from inside a last step.

**Fix.** It does not count the step as started either, which tells the two apart. There is no cost.

**Since.** [A callback](../lightning.md) has replaced all this, and nothing here is open. Its tests are `tests/pytorch/test_lightning_*.py`.
