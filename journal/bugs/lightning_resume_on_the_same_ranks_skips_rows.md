# Under Lightning, a resume on the same ranks skipped or repeated rows

**Found by** a model that tested the [fix for other ranks](lightning_resumed_on_more_ranks_skips_batches.md), which caused it. No release had it.

**How it showed.** With `limit_train_batches=0.5`, a checkpoint from an epoch's last step halved the next epoch. Wrapped, chained and combined datasets skipped or repeated batches, or were refused.

**Cause.** The dataset changed its length to suit Lightning's count of steps. It took that count to be in its own items, and any difference for a change of ranks.

**Fix.** The length never depends on Lightning. What remains is one refusal, where `done` is exactly Lightning's steps times a smaller number of ranks. A program that seeks to where it stopped cannot meet it on the same ranks.

**Cost.** A resume on more ranks inside an epoch is refused, and some changes of ranks are wrong again. On the same ranks, a program whose `done` is too small by just such a factor is refused too. It would repeat some batches and lose others.

**Since.** [A callback](../lightning.md) has replaced all this, and nothing here is open. Its tests are `tests/pytorch/test_lightning_*.py`.
