# A stateful loader resumes wrongly from an epoch's last step

A model that tested the new rule for resuming found this. A resume should go on at the next batch, or be refused.

Both cases take a `StatefulDataLoader`, and a checkpoint that `every_n_train_steps` saved at an epoch's last step. Neither is refused.

- **A dataset whose state spans epochs starts again from its first epoch.** One that reads the next 40 rows in each epoch repeats rows 0 to 39. This is a regression: 0.7.0 resumed it exactly. `_Fit.save` drops torchdata's whole state when `is_over`, and with it the dataset's own.
- **With `limit_train_batches`, the next epoch starts where the last was cut.** Of ten batches limited to eight, it trains only the last two. 0.7.0 does the same. Here the state is kept, and is applied to the new epoch.

[The script](scripts/stateful_loader_resumes_wrongly_from_an_epochs_last_step.py) shows both.

**Fix.** The state is kept if the dataset has one. Under a limit, the restored pass of any other is left for a new one, as in an unbroken run.

**Test.** `tests/pytorch/test_proofs_of_place.py`. [The script](scripts/stateful_loader_resumes_wrongly_from_an_epochs_last_step.py) first showed it.
