# A second loader vouches for one that starts again

**Found by** a model that tested the last fixes of 0.8.0.

**It showed** as rows that were repeated and skipped after a resume inside an epoch, with no error. Of two loaders with a state, one could not repeat its batch: a `StatefulDataLoader` with an unseeded `RandomSampler`, or a loader whose state is its epoch. Alone it is refused. 0.7.0 refused the pair from torchdata. Between epochs, a loader whose state is its epoch skips one order.

**Cause.** One `Mark` is judged for all loaders. `has_the_indexes_of` is content with any one sampler, and `Replay._run` then takes the rows of the other for chance. `is_repeated_by` takes rows beside a stream or a sampler for noise. Two samplers of one pin share an entry of `sampled`.

**Fix.** Lightning reads each loader with a state through its own `Track`, so each has its own mark, is replayed alone, and ends its own pass between epochs. Within one loader, every sampler must give its indexes again. Rows that a loader looks up beside its own stream or sampler still count as noise.

**Test.** `tests/pytorch/test_states_of_an_epoch.py`, and `scripts/second_loader_vouches_for_one_that_starts_again.py`, also with `--torchdata`.
