# A loader that shuffles by chance cannot resume between epochs

**Found by** a model that tested the last fixes of resumes and filters.

**It showed** under Lightning, with a loader that has a state and draws each epoch's order with `torch.randperm`. Even a checkpoint from an epoch's end was refused. 0.7.0 resumes it.

**Cause.** Trial passes that begin on other rows are taken for a cursor that the state lacks. On a large dataset, a random order nearly always does that.

**Fix.** The global generators are put back before each trial pass. A loader that looks rows up by an unseeded generator of its own still looks like one with a cursor, and is refused.

**Test.** `tests/pytorch/test_states_of_an_epoch.py`, and `scripts/loader_that_shuffles_by_chance_cannot_resume_between_epochs.py`
