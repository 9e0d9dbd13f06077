# A sound stateful resume is refused for random draws

A model that tested the new rule for resuming found this. It is a regression: 0.7.0 resumes both loaders exactly.

A loader with a state of its own should go on at the next batch. Two kinds of `StatefulDataLoader` whose states are right now raise "the loader's state leads to other batches" at every step inside an epoch:

- A dataset whose item is a row of a `MapDataset` that it draws at random, such as any clip of speaker n. So does one that takes only its noise from a `MapDataset`. The sampler's indexes repeat, but `Mark.is_repeated_by` demands the same rows too.
- A wrapper of an `IterableDataset` without `id`, whose `transform` adds a random whole number, such as a crop's length. `shown_by` sees the item after `transform`, and takes that number for the row's name.

[The script](scripts/sound_stateful_resume_is_refused_for_random_draws.py) shows both.

**Fix** of the transform's number: after a transform, only `id` names a row.

**Fix** of the draws. If the indexes repeat and the rows do not, the batch is made again, up to 24 times. It is refused only if a row that the checkpoint lacks comes every time, as under a `Subset` that was drawn anew. A changed mapping whose rows are all drawn by chance cannot be told.

**Fix** of a loader's or sampler's own `generator`. torchdata's state lacks it, so a later epoch was refused, or those after a resume had other orders. The checkpoint now holds it.

A dataset's draws from a generator that each pass seeds alike, and that no state holds, are still refused. They give the same other row every time, just as a changed `Subset` does. A resume would repeat the epoch's first draws, so this refusal is right.

**Test.** `tests/pytorch/test_proofs_of_place.py` and `test_states_of_an_epoch.py`.
