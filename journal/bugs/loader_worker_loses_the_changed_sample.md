# An error lost its fields in a loader's worker

**Found by** a model that tested linked audio.

**It showed** as `SourceChanged` with no `id` or `place`.

**Cause.** PyTorch makes the error again from its type and text.

**Fix.** In a worker, the pickled error is sent in its type's place.

**Test.** `tests/pytorch/test_torch_datasets.py`.
