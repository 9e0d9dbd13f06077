# Spawned workers cannot pickle a data module

**Found by** a model that tested the clients.

**It showed** as a `PicklingError` or `AttributeError` from `fit`, where a loader spawns its workers and its `collate_fn` is a method of the `LightningDataModule`. That goes for any dataset, even one that is not hedgerow's, wherever hedgerow is installed. 0.7.0 trained.

**Cause.** A data module holds its trainer. `Ledger` puts its own method on the fit loop, which leads to the weak dictionaries of `Feed`, and gives the `CombinedLoader` a class that no pickle can name.

**Fix.** Both are pickled as Lightning's own.

**Test.** `tests/pytorch/test_pickled_trainer.py`, and `scripts/spawned_workers_cannot_pickle_a_data_module.py`.
