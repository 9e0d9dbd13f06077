# Several states of 0.7.0 are believed

**Found by** a model that tested the last fixes of the training loaders.

**It showed** as other rows, with no error, when several shuffling loaders of torchdata's resumed inside an epoch that 0.7.0 had saved. 0.7.0 refused that.

**Cause.** States that cannot be replayed were believed of any number of loaders.

**Fix.** With such a checkpoint, several loaders are refused again if one is torchdata's under a stock sampler.

**Test.** `tests/pytorch/test_unproven_seeks.py`.
