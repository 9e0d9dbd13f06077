# A resumed epoch of several loaders runs on

**Found by** a model that read the code.

**It showed** as repeated rows of the longer loader, after a resume at which the shorter had begun again. Neither has a length.

**Cause.** Lightning ends such an epoch once each loader has run out, and forgets which had.

**Fix.** The checkpoint records that.

**Test.** `tests/pytorch/test_states_across_epochs.py`.
