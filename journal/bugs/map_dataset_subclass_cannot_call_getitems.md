# A subclass of `MapDataset` could not call `__getitems__`

**Found by** a model that tested a fix for [loaders](loader_passes_by_getitem_of_a_subclass.md). No release has it.

**How it showed.** The call raised `TypeError`, and a class with two such parents lost one's method.

**Cause.** That fix set `__getitems__` to `None`, which descendants inherited.

**Fix.** It was undone, and its bug was later fixed in another way.

**Test.** `test_subclasses_of_the_map_dataset_can_build_on_getitems` in `tests/pytorch/test_torch_datasets.py`.
