# A loader's state is pickled at every step

A model that tested the new rule for resuming found this. It is a regression from 0.7.0, in cost only.

The manual says that a wrapper which holds rows back needs a state. `Ledger._fetch` pickles that state before every batch, even if the trainer saves no checkpoint. With a buffer of 500 clips of 10 s, twelve empty steps took 12 s and 1.9 GB, where 0.7.0 took 2.3 s and 0.7 GB. Those are single runs on a busy machine, with the start.

[The script](scripts/loaders_state_is_pickled_at_every_step.py) shows it.

**Fix.** Large arrays and tensors are hashed, and pickled only if they have changed. The script's step now takes 0.035 s. Sharing them unseen would miss a change in place. No step can be left out, since a program may save at any.

**Test.** `tests/pytorch/test_states_across_epochs.py`.
