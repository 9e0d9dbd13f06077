# A loader passes by the `__getitem__` of a subclass of `MapDataset`

**Found by** a model that tested the product, as a lead.

**How it shows.** `dataset[3]` goes through the subclass's method, but a `DataLoader` gives the plain rows. `transform=` and a subclass's `__getitems__` work.

**Cause.** PyTorch prefers `__getitems__`, which the subclass inherits.

**Tried.** Setting it to `None` in such a subclass [broke others](map_dataset_subclass_cannot_call_getitems.md), and was undone. Calling `__getitem__` from `__getitems__` would loop, or change a row twice, in a subclass that calls the second from the first.

**Fix.** Such a subclass gets a `__getitems__` that goes row by row, unless its own `__getitem__` is the caller. One that builds on that again is refused.

**Tests.** `test_a_loader_goes_through_the_getitem_of_a_subclass` and the next, in `tests/pytorch/test_torch_datasets.py`.
