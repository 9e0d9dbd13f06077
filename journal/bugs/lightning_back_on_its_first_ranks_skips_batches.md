# Under Lightning, a second change of ranks in one epoch can skip batches

**Found by** a model that tested the [refusal for more ranks](lightning_resumed_on_more_ranks_skips_batches.md).

**How it showed.** An epoch ran on 2 ranks, then on 1, then on 2 again. It gave 18 of its 24 rows, with no error.

**Cause.** The refusal needs `done` to be Lightning's steps times a number of ranks. After steps of both kinds it is no such multiple: here 10 batches in 8 steps.

**Why it stayed open.** Every `done` below the steps times the ranks could be refused. But a program on the same ranks that saves `done` a few steps late has the same numbers, and it must still resume. The checkpoint does not name its ranks. No change was made.

**Since.** [A callback](../lightning.md) has replaced all this, and nothing here is open. Its tests are `tests/pytorch/test_lightning_*.py`.
