# Two stateful streams lose most of an epoch

**Found by** a model that tested the last fixes of resumes and filters.

**It showed** with two `StatefulDataLoader`s of an `IterableDataset` or `Batches`, resumed under Lightning from an epoch's last step. The next epoch had one step of five, with no error. So does 0.7.0. With `max_steps`, some are refused from an epoch's end.

**Cause.** Such loaders keep nothing from pass to pass, so they are not carried over, and Lightning gives the new pass the old one's counts.

**Fix.** Between epochs, Lightning's own states are dropped for these too.

**Test.** `tests/pytorch/test_states_of_an_epoch.py`, and `scripts/two_stateful_streams_lose_most_of_an_epoch.py`
