# A callback follows Lightning's trainer

**Problem.** With Lightning's defaults every epoch had one order, and a resume after 8 steps of 12 trained on four rows twice and on four never.
For programs that called `seek`, the dataset read Lightning's private variables from the call stack, and guessed the old number of ranks from them.
That bred seven bugs, three of which stayed open: the checkpoint did not record what had to be known.

| option | result |
| --- | --- |
| No `len` | A study's 42 resumes with a `seek` were exact. But it breaks `estimated_stepping_batches`, and a resume with no `seek` still repeats rows. |
| `state_dict` on the dataset | Lightning asks only the loader, and a plain `DataLoader` has none. |
| A loader or a callback that the program adds | Exact, but the defaults stay silently wrong. |
| Each pass moves on by an epoch | New orders, but a look at one batch changes them, and a new process cannot tell a resume from a start. |
| A callback from the entry point `callbacks_factory` (chosen) | Public, and every `Trainer` gets it. It costs each one an import and a line in its log. |

Only the last was built.

A pass that begins while the trainer trains takes the trainer's epoch, and notes on its cursor where it began. At the first step the callback saves that, with
the ranks and the loader's length. For a plain `DataLoader` of one dataset, that and Lightning's count give the place. A wrapper's steps are its own, so it needs a `seek`.
Lightning ends an epoch when its restored count reaches the length, and keeps that length for later epochs. So another length or other ranks are refused inside an epoch, and `len` stays.

## What the test found

`test_lightning_defaults.py` kills a run twice, at any of six hooks, and demands the steps of a run that was not killed. It failed on 18 of 120 seeds at first.

- Lightning makes its iterator before `on_train_start`, so a `seek` from a hook is too late. The dataset asks instead.
- Counting steps in the callback was given up before it was built: a program's own callback may save a checkpoint before ours has run. The counts come from the checkpoint's `loops`.
- From a checkpoint of validation, or with `max_steps`, Lightning goes back into a finished epoch and takes a batch if there is one. Giving it the next epoch's pass was wrong. That pass is now empty.
- Moving each cursor at an epoch's end raced with a worker that had not yet begun. The epoch is now in shared memory.
- Some resumes leave Lightning's counts of begun epochs or steps off by one for good, and a later resume then skips or repeats an epoch, on any data. Refusing those left no way out, since every later
  checkpoint has the fault. The callback corrects these counts in checkpoints of runs on its datasets. After that, 592 seeds passed.

Two real ranks resumed exactly under `ddp` and `ddp_spawn`, one run each. Only Lightning 2.6 was tried.

## What a second test found

A model that had not written this let fits stop by themselves, and 76 of 120 runs went wrong: [Lightning counts an epoch that it left](bugs/lightning_counts_an_epoch_that_it_left.md).

## What stays

[The search for the calling `DataLoader`](loaders.md) reads no frame of Lightning's. Without it, `len` cannot allow for each worker's last batch, and Accelerate's second division of the rows would be silent again.
