# A step that fetches for itself is believed

**Found by** a model that tested the connectors.

**It showed** as an accepted wrong `seek` or state, where `training_step` takes `dataloader_iter`.

**Cause.** Such a loader's batches were not marked.

**Fix.** They are, and all that a step fetched count as trained. If the first step took more than a later one, or is the only one and took several, the resume is refused.

**Test.** `tests/pytorch/test_steps_that_fetch.py`.
