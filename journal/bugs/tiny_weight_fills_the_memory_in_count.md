# `Batches.count()` with a weight of 1e-12 filled the memory

**Found by** a model that tested the clients, which saw it pass 8 GB.

**Cause.** An epoch covers every row, so such a weight makes one of trillions. With `max_duration`, counting lists all of its parts.

**Fix.** Counting an epoch of over 100 billion rows is refused. It can still be read. One just under the limit takes little memory, but very long.

**Test.** `test_an_epoch_too_long_to_count_is_refused_and_can_still_be_read`, in `tests/pytorch/test_torch_batches.py`.
