# Lightning counts an epoch that it left, so a resume skipped rows

**Symptom.** A fit that `max_time`, `EarlyStopping` or `should_stop` ended inside an epoch resumed at the next one. With both `max_steps` and `max_epochs`,
each resume from an epoch's end lost a whole epoch. A model that tested the client stopped runs twice at random, and 76 of 120 took other steps than an unbroken run.

**Cause.** Lightning counts an epoch as processed whenever it leaves it. With `max_steps` it also goes back into that epoch on a resume, and counts it again.
The first test only killed runs, and never set both limits.

**Fix.** The callback counts such an epoch as under way: on saving if it was cut short, and on loading if the trainer has `max_steps`. A refusal would have left a job with a time limit
no checkpoint to go on from. Zeroing the steps of a finished epoch was not built, since by Lightning's source it shifts the logger's step by one. 600 seeds then passed, and `test_lightning_stops.py` keeps 60.

The same search found four more:

- torchdata's `StatefulDataLoader` skipped to its own count as well as to ours. That count includes a batch that Lightning reads ahead, and is 0 after the fit, so it is dropped where the dataset finds its own place.
- A `MapDataset` under PyTorch's samplers started again at its first row. No hook can move a sampler, so that is refused.
- A place was kept though the seed, `max_duration` or the rows had changed. The checkpoint now has a checksum of the arguments and the number of rows. A commit's id would refuse a pin's copy.
- A fit inside another's callback took the outer one's epochs away. Fits are now a stack.

A model that tested the upgrade found one more, which 0.6.0 has too. From an epoch's last step Lightning resumes in the next epoch, and calls no `on_train_epoch_end`.
A program that zeroes `done` there then seeks to the end of the new epoch, and that whole epoch was skipped: the checks run at a first step, and there was none.
An epoch that a resume begins and a `seek` empties is now refused. A `seek` that leaves some of it is still obeyed, since `limit_train_batches` can cut one pass into several epochs.

**Not ours to mend.** No checkpoint holds accumulated gradients. A second `fit` of one `Trainer` with no checkpoint begins a new epoch.
