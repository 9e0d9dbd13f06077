# A state that never changes repeats an epoch

**Found by** a model that ruled on the changed tests.

**It showed** under Lightning with `limit_train_batches`, as a resume between epochs that trained on rows 1, 2, 1, 2, where an unbroken run has 1, 2, 3, 4. The stream goes on from pass to pass, and its state is only its seed. 0.7.0 does the same, but `667260e5` resumed it exactly. A constant state that leads elsewhere was refused there, and is now believed.

**Cause.** Since `b627f246`, a state that no batch changed is simply loaded. That commit gave the test of the refusal a state that changes.

**Fix.** The last batch is replayed first, as before. If it does not come, the state is loaded only if passes from it do not begin further on each time, and the resume is otherwise refused. A cursor that no state holds, and that moves only as a pass ends, is still not seen.

**Test.** `tests/pytorch/test_states_across_epochs.py`, with the old case again, and [the script](scripts/state_that_never_changes_repeats_an_epoch.py).
