# The check of a seek uses up a wrapper's first pass

**Found by** a model that tested the last fixes of resumes and filters.

**It showed** in a resume under Lightning from a checkpoint of 0.7.0, with a `seek` and a wrapper that is told `done` for its first pass. It drew the noise of the epoch's first steps again, with no error. 0.7.0 resumes it exactly.

**Cause.** To check the `seek`, the resume reads the epoch again through the program's own wrapper. Only the datasets are put back afterwards.

**Fix.** The attributes of the wrappers, the model and the data module are put back after each trial pass. What a wrapper uses up in a global is not.

**Test.** `tests/pytorch/test_unproven_seeks.py`, and `scripts/check_of_a_seek_uses_up_a_wrappers_first_pass.py`
