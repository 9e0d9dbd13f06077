# A training loader proves its place

**Problem.** [The callback](lightning.md) allowed a resume unless it knew it to be wrong, and took any pass for the training loader's. Workers kept what they knew when they started.
A model that tested it found six bugs from these, after two rounds of patches.

**The rule.** Inside an epoch there are three proofs: a plain loader that began at the checkpoint's place, a loader's own state, or a `seek` of every dataset. Anything else is refused.
The last two were at first taken on the program's word: see the last section.

## How a worker learns of each pass

| option | result |
| --- | --- |
| Stop persistent workers in `setup` | Misses a look in a later hook, and programs without Lightning. |
| Publish the rank from `len` or `seek` | A plain loop calls neither. |
| Wrap the loader's sampler | torchdata asks the sampler for its state. |
| Extend the iterator's `_reset` as it starts its workers (chosen) | Runs in the rank before every pass. It rests on a private method of PyTorch's. |

## Whose pass it is

| option | result |
| --- | --- |
| Any, while the trainer trains | The old rule. It emptied other datasets. |
| Those that the loader refers to | Misses a dataset in a global, and cannot tell a look from training. |
| Those with Lightning's fetcher among the callers (chosen) | Exact in the trainer's thread. Other threads, and workers begun in `train_dataloader`, fall back on what the loader refers to. |

Only the chosen ones were built. The seeded test of 72 programs then found one more bug: a loader's state from an epoch's last step emptied the next epoch.

**A wrong guess.** A `map` over a loader seemed to lose a batch through this change. That is Lightning's doing: with no length it reads one batch ahead, and drops it when it begins the iterator again.

## The program's word is no proof

A second tester then got wrong rows from a state, and from a `seek`, in [four ways](bugs/composed_loaders_resume_wrongly.md). So the rule became: **a checkpoint marks what the datasets had given for the last trained batch, and a resume is held against that mark.**
A loader with a state is put back to just before that batch, and must give it again. In any other, each dataset must begin where it had been read to.

| option | result |
| --- | --- |
| Read the next batch at each save, and compare it on resuming | Not built. A wrapper that counts its own `done` would save one too many. |
| Read the epoch again from its start | Not built. Always right, but it decodes up to an epoch of audio before the first step. |
| Hash each batch | Not built. Random augmentation would refuse every resume. |
| Count what the datasets give for each batch (chosen) | A worker's count travels with its batch, so reading ahead in PyTorch or Lightning does not count. |

Counts alone still accepted a shuffle buffer, and a `seek` one too far under a thread that reads ahead: 7 wrong resumes of 16. Following a column of ids into the batches left none of those wrong.

Three guesses were wrong:

- That lookups which repeat those of the epoch's first batch show a wrapper starting again. Random noise from 16 rows was refused in 2 resumes of 16. Only a walk upwards from row 0 counts now.
- That a repeated batch can be known by the sum of the workers' counts. Only one worker has answered by then, and the next batch matched instead.
- That a state from before an epoch's first batch is that epoch's. A lazy sampler still has the last one's end, so that pass may be begun twice.

**What no count can show.** A wrapper that reads ahead and drops its rows' ids looks like a shuffle buffer. It was at first allowed a range of places, and is now refused. One that gives out as many rows as it reads needs no ids. One that reads as many for each batch was let through too, and [skipped rows](bugs/seek_skips_the_rows_in_a_steady_buffer.md).

**Cost.** A plain loader of one dataset is not marked. Any other pays for a tally at each item, and one with a state for `state_dict` and a pickle at each step. A resume from a state makes one batch more.

## Between two epochs

Lightning restores no loader's state from an epoch's end. From its last step, it hands the old pass's state to the new epoch.

| option | result |
| --- | --- |
| Drop the state, or keep it, by the kind of loader | The old rule. A dataset that spans epochs needs one, and one that starts again needs the other. |
| Load it, begin a pass and leave that | Not built. A generator uses its state only once it runs, so the next pass would skip. |
| Replay the last batch, and end the pass as the run did (chosen) | Exact for 11 loaders of torchdata 0.11 at 8 stops, with and without a limit and `max_steps`. |

Where loaders are reloaded, a first draft guessed by the collector's list of objects whether `train_dataloader` keeps its dataset. Having Lightning reload after the replay needs no guess.
An unbroken run begins a reloaded loader twice and a resumed one once. That is Lightning's doing, and gives a shuffle another order.

### Where the last batch does not come again

A state may be just the epoch, or lack an order or a buffer. To refuse those broke programs of 0.7.0. A model ran 22 loaders, with and without a limit and `max_steps`, from four ends of epochs each.

| option | result |
| --- | --- |
| Load what Lightning saved, as 0.7.0 did | Exact for a state that is the epoch, but only from a last step. With a place in the state, the next epoch had too few steps. It is also the first rank's alone. |
| Leave the replayed pass, and begin another | Skips an epoch's order if the state is the epoch. |
| See what the loader does with the states of the pass's end (chosen) | 21 loaders resumed at every end as if unbroken, or with whole epochs where nothing holds the order. The other did so or was refused. |

A state that no batch changed is loaded. After a whole pass, one is the next epoch's if it begins as that from after the first batch does, or gives another whole pass. To find the latter out reads an epoch. With no length, nine tenths count as whole, so a coarse place within the first tenth is misjudged. Half was tried first, and skipped a short first shard. After a limit, a few first batches show whether a new pass starts again, goes on, or ignores the state.
A state is refused after all if passes from it begin further on each time, since it then lacks what the loader goes on by. A first draft believed any state that never changed, and a model that ruled on the changed test showed that to skip rows.
That draft also took one probe for proof of starting again, and skipped rows of a stream that had just wrapped round.

## The other ranks

Lightning writes the first rank's checkpoint alone. A gather in `on_save_checkpoint` was not built: a rank that saves alone, as after an exception, would hang before it wrote. The parts go through the process group's store, and the first rank waits 60 s at most, or 3 s after an exception or the fit.
