# A `seek` just after a pass begins mixes two epochs

**Found by** a model that tested the clients and connectors.

**The promise.** An epoch is one fixed sequence, with no row twice. `seek` chooses the next pass.

**How it shows.** A program with persistent workers calls `iter(loader)`, and at once `seek` for the next epoch. Now and then the pass under way repeats some rows and lacks others.
It did not show without persistent workers, or with the `seek` after the first batch.

**The cause.** A persistent worker answers its rank before it begins the dataset. `Cursor.begin` then takes the latest point whenever `_persisted` is set, even one chosen after its brief. So the workers of one pass read different epochs.

**Fix.** The cursor keeps its last 64 points, and a worker takes the one that was the latest when it was briefed.

**Test.** `tests/pytorch/test_composed_loaders.py::test_a_seek_does_not_move_the_pass_that_has_begun`. [The script](scripts/seek_just_after_a_pass_begins_mixes_two_epochs.py) first showed it.
