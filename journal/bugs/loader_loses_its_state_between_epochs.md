# A loader loses its state between epochs

**Found by** a model that tested the connectors.

**It showed** as repeated rows after a resume from an epoch's end, where a dataset's state spans epochs. Under a limit, one that starts again skipped rows.

**Cause.** Lightning restores no state there, or gives that of the old pass to the new one.

**Fix.** The loader [replays the end of the old pass](../a-loader-proves-its-place.md#between-two-epochs).

**With other datasets, workers, ranks or batch sizes** it still started afresh. Now up to four passes are begun, for one batch each. If each begins further on, the loader needs its state: that is restored if it gives the last batch again, and otherwise the resume is refused, with a way to drop it. Any other loader starts afresh, as does one of another class or with no dataset in common.

**Still open** for a state that moves only as a pass ends. Its first batches are those of a loader that starts again. Only the old loader can read the old state, so the two differ in nothing short of a whole epoch. To refuse both would stop every stateful stream from changing its ranks, which 0.7.0 allowed.
A `StatefulDataLoader` whose dataset has no state is not tried, so its sampler starts afresh. From an epoch's last step, Lightning gives every new rank the first one's state.

**Test.** `tests/pytorch/test_states_across_epochs.py`, whose last is expected to fail.
