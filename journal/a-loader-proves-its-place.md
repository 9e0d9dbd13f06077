# A training loader proves its place

**Problem.** [The callback](lightning.md) allowed a resume unless it knew it to be wrong, and took any pass for the training loader's. Workers kept what they knew when they started.
A model that tested it found six bugs from these, after two rounds of patches.

**The rule.** Inside an epoch there are three proofs: a plain loader that began at the checkpoint's place, a loader's own state, or a `seek` of every dataset. Anything else is refused.
The last two are the program's word. A wrapper's `done` cannot be checked, but the guide has always offered it.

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
