# Testing the training loaders, forks and Ctrl-C

A model ran the same programs on the new code and on 0.7.0, with torchdata 0.11. Its ten finds are in
`bugs/composed_loaders_resume_wrongly.md`.

## What held

- Of about 85 resumes of 34 loaders, those of a plain `DataLoader` of one dataset were all exact: with persistent
  workers, validation, limits, `max_steps` and `estimated_stepping_batches`. From checkpoints of 0.7.0, 63 were exact.
- On two real ranks, 16 resumes were exact: after a look, under a wrapper, and two kinds of `StatefulDataLoader`.
- Three resumes with a fork server were exact. An error kept its fields through four kinds of worker.
- 77 forks beside two reading threads gave the right count of rows. 55 of them went on with the parent's scan.
- 1,878 interrupts of scans left no hang. The same program hung 0.7.0.

## Followed up

A [checkpoint of 0.7.0 that lost an epoch](bugs/checkpoint_of_070_lost_an_epoch_of_a_map_dataset.md) is mended, and a cycle that is moved to its own end is refused. `ddp_spawn`, the tuner's `lr_find`, and one loader for both training and validation were right.

## Seen, and left

- One interrupt came out as `RuntimeError: cannot release un-acquired lock`. It did not repeat.
- From `on_train_epoch_end`, a `StatefulDataLoader` loses its shuffle and any place that spans epochs, as in 0.7.0.

## Not tried

Accelerate, pickles of 0.7.0, Ctrl-C in
a diff, and forks or Ctrl-C against a cluster.
