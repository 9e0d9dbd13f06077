# A buffer without ids resumes by seek

**Found by** a model that tested the connectors.

**It showed** as repeated and skipped rows under a shuffle buffer whose batches drop `id`.

**Cause.** Any place between what was trained on and what was read passed.

**Fix.** Without ids, only what was read passes, and only if the counts show no buffer. The cost: a right `seek` is refused too, under a wrapper that reads ahead and keeps no ids, or reads ahead in several datasets.

**Still open** for a buffer that is filled as fast as it is emptied, at a step that fills it. By counts it is a wrapper that joins items, so a `seek` to all that it had read skips rows.

**Test.** `tests/pytorch/test_proofs_of_place.py`.
