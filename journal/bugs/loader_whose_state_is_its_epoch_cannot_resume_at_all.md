# A loader whose state is its epoch cannot resume at all

**Found by** a model that tested the fixes of the training loaders.

**It showed** with a loader of a `MapDataset` whose state is the generator of its shuffles, or a count of epochs. Every checkpoint was refused, those at an epoch's end too. 0.7.0 resumed exactly from an epoch's last step. With `limit_train_batches`, a `StatefulDataLoader` of a dataset with a state under a `WeightedRandomSampler` is refused alike.

**Cause.** `Ledger._carry_over` needs the ended epoch's last batch again. Such a state leads to the next epoch instead.

With no length, such a loader was not refused, and skipped one epoch's order.

**Fix.** A checkpoint also has each rank's states from after the pass's first batch and from its end. [Where the replay misses](../a-loader-proves-its-place.md#where-the-last-batch-does-not-come-again), what the loader does with those decides.

**Still refused** under `limit_train_batches`, if each batch changes the state and a few first batches do not show what it holds. One case is a state without its buffer, whose stream is about to wrap round: that test is expected to fail. Another is one generator that both orders the epochs and augments the batches.

**Test.** `tests/pytorch/test_states_of_an_epoch.py`, and `scripts/loader_whose_state_is_its_epoch_cannot_resume_at_all.py`.
