# A loader loses its state between epochs

**Found by** a model that tested the connectors.

**It showed** as repeated rows after a resume from an epoch's end, where a dataset's state spans epochs. Under a limit, one that starts again skipped rows.

**Cause.** Lightning restores no state there, or gives that of the old pass to the new one.

**Fix.** The loader [replays the end of the old pass](../a-loader-proves-its-place.md#between-two-epochs). With other datasets, workers, ranks or batch sizes it does not, and a state that spans epochs can still be lost.

**Test.** `tests/pytorch/test_states_across_epochs.py`.
