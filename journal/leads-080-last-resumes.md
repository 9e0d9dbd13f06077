# Testing the last fixes of resumes and deep filters

A model resumed about 60 loaders under Lightning, from the steps and ends of an epoch, and compared each with an unbroken run. Its finds are in `bugs/`.

## What held

- On two real ranks: 12 plain and stateful loaders, and 10 uses of `seek`, those also from checkpoints of 0.7.0.
- Filters in forked workers beside a counting thread, in DuckDB and Polars, and with too little address space for a large stack.

## Seen, and left

- With a checkpoint of 0.7.0 from inside an epoch, several shuffling `StatefulDataLoader`s are believed and give other rows. 0.7.0 refused some of those. [That is fixed.](bugs/several_states_of_070_are_believed.md)
- From such a checkpoint of an epoch's last step, several stateful loaders resume wrongly, as in 0.7.0.
- A wrapper whose state lacks the generator of the `DataLoader` inside it gets another order after an epoch's end, as in 0.7.0.
- With `reload_dataloaders_every_n_epochs`, a resumed epoch can have another order than an unbroken one, as in 0.7.0. Lightning seems to begin a new loader twice only in the unbroken run.
- A repeated `count(where=...)` of an expression took 2.2 ms against 0.13 ms in 0.7.0, on busy cores. Each now starts a thread.

## Not tried

Another number of ranks, spawned workers, Accelerate and a cluster.
