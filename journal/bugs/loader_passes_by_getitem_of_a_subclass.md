# A loader passed by the `__getitem__` of a subclass of `MapDataset`

**Found by** a model that tested the product, as a lead.

**How it showed.** `dataset[3]` went through the subclass's method, but a `DataLoader` gave the plain rows.

**Cause.** PyTorch prefers `__getitems__`, which the subclass inherited.

**Fix.** A subclass with only its own `__getitem__` has `__getitems__ = None`, so loaders ask for each row. Calling that method from `__getitems__` would loop if it used `super().__getitems__`.

**Cost.** Such a subclass makes a request for each row. `transform=` keeps it to one for each batch.

**Test.** `test_a_loader_goes_through_the_methods_of_a_subclass` in `tests/pytorch/test_torch_datasets.py`.
