# A loader loses its state between epochs

**Found by** a model that tested the connectors.

**It showed** as repeated rows after a resume from an epoch's end, where a dataset's state spans epochs. Under a limit, one that starts again skipped rows.

**Cause.** Lightning restores no state there, or gives that of the old pass to the new one.

**Fix.** The loader [replays the end of the old pass](../a-loader-proves-its-place.md#between-two-epochs).

**Still open** with other datasets, workers, ranks or batch sizes. The old state does not fit those, so the loader starts afresh. To refuse would leave no checkpoint from which to change them.

**Test.** `tests/pytorch/test_states_across_epochs.py`.
