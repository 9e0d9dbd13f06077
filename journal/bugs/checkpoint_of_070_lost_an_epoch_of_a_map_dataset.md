# A checkpoint of 0.7.0 lost an epoch of a `MapDataset`

**Found by** a model that tested the training loaders.

**How it showed.** With `max_steps` and `max_epochs`, a resume from the end of an epoch trained one epoch too few.

**Cause.** Lightning [goes back into that epoch and counts it twice](lightning_counts_an_epoch_that_it_left.md). The callback corrected that only if the checkpoint had its entry, and 0.7.0 saved none for a `MapDataset`.

**Fix.** The count is also corrected as training starts, once the loader is seen to hold a dataset of ours.

**Test.** `tests/pytorch/test_proofs_of_place.py::test_the_end_of_an_epoch_that_0_7_saved_nothing_of_loses_no_epoch`.
