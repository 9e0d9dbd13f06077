# The first step's checkpoint could not be resumed

**Found by** a model that tested the training connectors.

**It showed** as a `layout` of `None`, and then a refusal.

**Cause.** The layout was noted at the second item, so that a look would not count.

**Fix.** `layout` shows a pass from its first item. A `start` is still not checked against a mere look.

**Test.** `tests/pytorch/test_torch_datasets.py`.
