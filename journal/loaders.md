# A dataset finds its loader among its callers

**Problem.** Four ways to train on the wrong rows, all silent. The rank was read when the dataset was made, which Lightning
scripts do before there is a process group. Accelerate's `prepare` divided a rank's share again, so two ranks saw 500 of
1,000 rows. A resume point served every later pass. And a resume with other workers repeated a quarter of the rows.

## What the libraries do

Read in PyTorch 2.13, Accelerate 1.16 and Lightning 2.6.

- Accelerate reads an iterable dataset on rank 0 alone, joins a batch for each rank, and cuts the result into equal parts. It
  drops what does not divide, except in the last step, which it fills with repeats. With `dispatch_batches=False` every rank reads
  everything and keeps its slices. Either way it calls `set_epoch` with its own count before each pass, which erased a resume point.
- Lightning never calls a dataset's `set_epoch`, and ends an epoch when it has taken `len(loader)` batches.
- Each worker has a short last batch, which `len(loader)` does not allow for. With 203 rows, batches of 10 and four workers it
  says 21, and there are 23. So the obvious `__len__` would have made Lightning lose rows that it reads today.

| option | result |
| --- | --- |
| `len` from the rows alone | Loses rows under Lightning, as above. |
| Ask the user for `num_workers`, and for whether Accelerate divides | Silently wrong whenever the two disagree. |
| Ask Accelerate's global state | It says that Accelerate is in use, not that this loader was prepared. Reasoned, not built. |
| Always refuse a prepared loader | Safe, but breaks programs that made the dataset before the `Accelerator`, and worked. |
| Look for the loader on the call stack (chosen) | Exact. A forked worker inherits the stack, and a spawned one is told when the dataset is pickled for it. |

It rests on the libraries' module names, so real two-rank runs are among the tests.

## One pass

Only the workers know that a pass began, so they mark the resume point as used, in shared memory. A single flag would let
the first worker take the point from the second. So a pass is named by its workers' common seed, and each worker has a flag too,
since a seeded program gives every pass the same name. A worker's first pass uses the point as it was when the worker was made:
otherwise a slow one, left from a look at the first batch, would use up a later point.

The same memory was shared by forked ranks and by `copy.copy`, and was not shared at all after `deepcopy`, so persistent workers
missed `set_epoch`. Now it is shared exactly when a loader is on the stack of the fork or the pickling.

## What cannot be checked

`start` is a bare number, and the order must stay as released, so a new process cannot tell how many workers it was counted
with. Refusing every such resume would break the documented call. The dataset checks the layout that it has seen or is given,
and otherwise warns. `Batches` removes the failure, with one order for all layouts.
