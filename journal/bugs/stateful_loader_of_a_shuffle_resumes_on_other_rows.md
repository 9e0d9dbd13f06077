# A stateful loader of a shuffle resumes on other rows

**Found by** a model that tested the clients and connectors.

**The promise.** Under Lightning, a resume inside an epoch goes on at the next batch, or is refused. A loader's state must give the last trained batch again.

**How it shows.** A `StatefulDataLoader` reads a wrapper with a shuffle buffer, and its `collate_fn` leaves `id` out, as most do. The program calls `seed_everything`.
Resumed inside its second epoch, it repeats some rows and skips others, with no error. If the batches keep `id`, it is refused.

Likewise a `Subset` of a `MapDataset` whose indices were drawn anew passes, if the repeated batch shares one row with the checkpoint's.

**The cause.** torchdata resumes such a wrapper by reading it again, now with other random numbers. Without `shows`, `Mark.is_repeated_by` compares only how many items the dataset has given, though `lead` shows that rows were held back. For a sampler, it asks only for `any` common row.

**Fix.** Where a wrapper keeps a buffer and its batches show no ids, the repeated batch must share a part with the checkpoint's, other than one that the batch before had too. Under a sampler, as many rows must be the same as it chose. The first fix missed a buffer at the step that filled it again. The cost: such a wrapper is refused if it augments every part of its batches at random, unless it keeps `id`.

**Test.** `tests/pytorch/test_proofs_of_place.py`. [The script](scripts/stateful_loader_of_a_shuffle_resumes_on_other_rows.py) first showed it.
