# A sampler started again on two ranks, unrefused

**Found by** a model that tested the training connectors.

**It showed** as 40 of 96 rows twice after a resume.

**Cause.** Only samplers from PyTorch's modules were refused, and Lightning wraps them in its own.

**Fix.** A `MapDataset` notes that the training loader read it, and then only the loader's state is a proof. A sampler that found its place by itself is now refused too.

**Test.** `tests/pytorch/test_lightning_loaders.py`.
