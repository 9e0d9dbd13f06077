# A seek skips the rows in a steady buffer

**Found by** a model that fixed the training loaders.

**It showed** under Lightning, with a wrapper that drops `id` and reads as much for each batch: three rows for a batch of two, or one batch of three that it cuts into pairs. A `seek` to all that it had read was accepted, and skipped the rows that it held. With `id`, so was one at the very step that first held a row back.

**Cause.** A steady count of items passed for proof, and rows were counted only if they had ids. A row that was missing once was taken for dropped.

**Fix.** Without ids, the batches must have had as many rows as were read, or the loader's length must show that nothing is held. With ids, a missing row counts as dropped only after one more batch. The cost: a wrapper that drops or joins rows is refused unless it keeps `id`, and a filter is refused at the one step of a pass at which it first drops a row.

**Still open** for a wrapper that has held rows for several steps, and given none of them back yet. Up to the checkpoint it has read and given exactly what a filter would, so no record can tell them apart. To refuse both would end every resume of a filter by `seek`. For the same reason, ids that cannot be followed, as of several datasets, are believed if the wrapper took one item for its first batch and some for each later one.

**Test.** `tests/pytorch/test_unproven_seeks.py`, where the open case is expected to fail.
