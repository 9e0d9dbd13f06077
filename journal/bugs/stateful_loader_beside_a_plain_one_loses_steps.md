# A stateful loader beside a plain one loses steps

**Found by** a model that tested the last fixes of resumes and filters.

**It showed** in a resume under Lightning from an epoch's last step. The next epoch was cut short, or had other batches, with no error. From `on_train_epoch_end`, a state that spans epochs is lost. So does 0.7.0.

**Cause.** Loaders are tracked only if all have a state. Otherwise Lightning gives the new pass the old one's state, unchecked.

**Fix.** Each loader with a state has a track, whatever is beside it, and is carried through the epoch's end. A stale `seek` of any other dataset is still refused.

**Test.** `tests/pytorch/test_states_of_an_epoch.py`, and `scripts/stateful_loader_beside_a_plain_one_loses_steps.py`
