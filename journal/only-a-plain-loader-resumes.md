# Only a plain loader resumes inside an epoch

**Problem.** 0.8.0 let any loader resume if it could [prove its place](a-loader-proves-its-place.md). The proofs followed ids through wrappers, replayed states and probed new passes.
They took about 2,500 lines, and 32 bugs were found in them. Seven expected failures and two scripts still showed wrong resumes. In each, a right and a wrong loader had looked alike so far:
a buffer that has given nothing back is a filter, and a state that only a pass's end moves is no state. No further probe could tell them apart.

| option | result |
| --- | --- |
| More probes | Not built. Each of the last three rounds of them ended some cases and began others. |
| Read the epoch again up to the place | Not built. It decodes up to an epoch of audio before the first step, and fails on random augmentation. |
| Step aside, and believe any `seek` or state | Not built. Lightning gives every rank the first one's state, and none from an epoch's end, so resumes that were right in 0.8.0 would go wrong in silence. |
| Resume a plain loader, and refuse the rest unless it is `unchecked` (chosen) | `torch/` went from 3,819 lines to about 1,950, and its tests from 3,683 to about 2,900. No expected failure is left. |

A plain loader's steps are its dataset's items, so Lightning's count is a place, and nothing is inferred. Any other loader begins a new pass in each epoch, which needs no place, unless it has a state.
Wrappers and stateful loaders lose their resume inside an epoch, and must ask for `unchecked`. They also stop paying for a tally at each item and a pickle at each step.
The inputs of the deleted tests are the tables in `tests/pytorch/loader_shapes.py`. Twelve checkpoints that 0.8.0 saved of plain loaders are a fixture, and resume exactly.

## What the first draft lacked

- **Two things that looked like proofs had to stay.** A `MapDataset` notes its pass, or a loader that hides it is taken for other data. Samplers are told their epoch before a resumed pass, since workers draw their indexes at once.
- **A mark on the loader is lost on several ranks,** where Lightning makes the loader anew with another sampler. The callback carries it over. Marking the dataset instead would have unchecked its other loaders too.
- **A pass that outlasts an epoch is a state,** though it has no `state_dict`. See the next section. So is the `state_dict` of a sampler or dataset inside the loader, which Lightning never restores.
- **Several workers that each make their own batches give no place.** That was refused only if the resumed loader had them too. The checkpoint now records it.
- **torchdata's count is dropped as it is loaded,** and not as it is saved. The checkpoint may be another loader's.
- **`unchecked` first checked nothing.** With torchdata 0.11, a sampler's state from an epoch's last step then emptied the next epoch. An epoch with no step needs no guess, so that is still refused.
- **A refusal could be saved away.** A callback that saves on any exception wrote Lightning's counts, which had moved to the epoch's end, and the next try skipped the rest of it. Such a checkpoint now keeps the place that was loaded.

## A pass that outlasts its epoch

A wrapper that kept its pass, as under `limit_train_batches`, showed only when a later epoch began none. From the first epoch's end it resumed on a new pass, and repeated rows.

| option | result |
| --- | --- |
| Refuse every wrapper under a limit | Not built. A wrapper with a length of its own needs no limit, and most wrappers under one are right. |
| Require that each pass was read to its end | Not built. Lightning never asks a loader with a length for its end, and a limit leaves every pass unfinished. |
| Drop Lightning's iterators after the last step, and record whether a pass is still open (chosen) | Of 16 loaders that may keep a pass, all are refused. Nine that begin anew resume exactly. |

A pass is open while it has items left and something refers to it. So is any unfinished iterator that the loader refers to, such as a sampler's: with only our own passes counted, an endless sampler began again unrefused. Workers count their wrappers' passes in shared memory, and the rank counts what it took from them, since they read ahead.
If a limit cut the epoch and no pass was open, the rest is in a buffer that may be kept, so that is refused too. So is a wrapper whose checkpoint has no record, as those of 0.8.0.
It needlessly refuses a wrapper under a limit that reads everything at once, or refers to its pass until the next, or has persistent workers. `unchecked` resumes those.

## Outside Lightning

A `seek` served one pass, and the next began the epoch again. So a look at one batch after `seek(0, 4)` trained on four batches twice.

| option | result |
| --- | --- |
| Keep the place until a pass ends | Not built. A loop that breaks after n steps and comes back would repeat them. |
| Refuse the next pass until a new `seek` (chosen) | The guide's loop seeks before every epoch, so it is unchanged. |

Copies and forks of the dataset inherit the refusal. Accelerate's own count of passes is no new `seek`: after a look it announced epoch 0. A place that a Lightning trainer took needs none, since the trainer keeps it.

Accelerate's count starts at 0 in each process. So `seek(5)`, a look and a loop over a prepared loader trained on epoch 0, as did its usual resume by `skip_first_batches`.
The count is now refused once it has differed from the program's epoch, and under a skip whose epoch the program did not name. Ignoring it instead would silently give one order to every epoch of a program that relies on it.

## The rule in full, as of 0.9.0

| the training loader | inside an epoch | at an epoch's last step or end |
| --- | --- | --- |
| Plain: one `Batches` or `IterableDataset`, bare or in a `DataLoader` or torchdata's `StatefulDataLoader` | Exact | Exact |
| Any other with no state: a wrapper, a subclass with its own `__iter__`, several loaders, a `MapDataset`, or a step that takes `dataloader_iter` | `InvalidInput` | Begins the next epoch |
| Any other with `load_state_dict`, if only on its sampler or dataset, or that left a pass open | `InvalidInput` | `InvalidInput` |
| `hedgerow.torch.unchecked(loader)`, which may be a list, dict or `CombinedLoader` | Not checked | Not checked, unless its `seek` or state leaves the next epoch no step |

- Inside an epoch, the ranks, the loader's length, each source's commit and the arguments that decide the order must be unchanged. With several workers the loader needs `batch_size=None` and `in_order=True`.
- Batches by `max_duration` resume on any ranks, unless `limit_train_batches` gives them a length.
- A pass, or any iterator in the loader, is open if it has items left once Lightning has dropped its own. A wrapper that `limit_train_batches` cut short after it had read everything counts too, as does one whose checkpoint is of 0.8.0 or earlier.
- Every rank must save the checkpoint. Only the training loader is moved.
- Nothing saves or sees what a loader keeps outside a `state_dict`, such as a sampler's random generator, a counter or a buffer.
- An unchecked loader that is plain still goes to the checkpoint's place, unless you `seek` another inside the epoch. One with a state gets what Lightning gives it: the first rank's state, the old pass's from an epoch's last step, and none from its end.
