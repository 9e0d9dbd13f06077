# A seek and a state both skip, beside a plain loader

**Found by** a model that tested the last fixes of resumes and filters.

**It showed** under Lightning inside an epoch, with a `StatefulDataLoader` of `Batches` beside a plain loader, and a `seek` on each dataset, as the guide says. The stateful one skipped twice as many batches with no error, or Lightning raised `RuntimeError`. So does 0.7.0.

**Cause.** The `seek` is checked, but Lightning also loads the loader's state, by which torchdata skips the same count again.

**Fix.** Inside an epoch and beside a loader with no state, torchdata's count of a hedgerow stream is not loaded. The `seek` alone moves it, and is checked.

**Test.** `tests/pytorch/test_states_of_an_epoch.py`, and `scripts/seek_and_state_both_skip_beside_a_plain_loader.py`
