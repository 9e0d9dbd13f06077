# Composed loaders resume wrongly, or are refused for nothing

**Found by** a model that tested the rule that a loader proves its place, with torchdata 0.11 and Lightning 2.6.

**The promise.** A resumed run goes on at the next batch or is refused, and the guide's recipes resume.

**Fix** of 4 and 7 to 10. [A resume is held against a mark](../a-loader-proves-its-place.md#the-programs-word-is-no-proof) of what the datasets gave for the last trained batch, and the state is that from just before it.
Samplers learn their epoch before the pass begins, the checkpoint names the loader's parts in order, and only rows that a loader's sampler asked for need a state.
The mark also refuses a wrapper's stale `seek` under a limit, a later part of a chain that was moved, and a cycle that would end the epoch.

**Fix** of the rest. A worker's own `seek` is not held against the brief (1). A part that the loader still holds is not missing (2). An explicit `seek` to 0 counts beside another dataset's place (3).
The state is kept under a limit (5). Only the first rank compares identities (6).

| | how it shows | cause | in 0.7.0 |
| --- | --- | --- | --- |
| 1 | With persistent workers, a `seek` made in the worker loses `done`, so rows repeat. It needs no Lightning. | `Cursor.begin` takes a point chosen after the brief for used. | no |
| 2 | A `StatefulDataLoader` of a `ConcatDataset` is refused as "other batches". | `require_same` compares the parts read so far with those of the first resumed batch. | no |
| 3 | The `seek` recipe is refused between a chain's parts, or at the start of a short loader's cycle. | `require_moved` never accepts 0, and reading ahead names the next part. | no |
| 4 | It is refused too if the wrapper looks rows up in a `MapDataset`. | Every `MapDataset` is taken to have a sampler. | no |
| 5 | Under `limit_train_batches`, a stateful sampler that spans epochs starts again after an epoch's last step. | `save` drops torchdata's state there. | no |
| 6 | Where each rank has its own `where`, the second rank is refused. | The checkpoint has the first rank's identity alone. | no |
| 7 | A `StatefulDataLoader` of a `MapDataset` resumes in another order under a distributed sampler: an epoch saw 12 rows of 16. That is so for `shuffle=True` on two ranks. After the first epoch it is so for `DistributedSampler`, and for `StatefulDistributedSampler` with workers. | A restored state passes for proof. But Lightning makes the pass before it calls the sampler's `set_epoch`, and its own sampler has no state. | yes |
| 8 | A wrapper's `seek(0, 1)` is accepted after five steps. | Any `start` but 0 passes for proof. | yes |
| 9 | A stateful loader of a wrapper with no length skips a batch at a resume. So does `torchdata.nodes`. | Its state counts the batch that Lightning read ahead. | yes |
| 10 | A `ConcatDataset` resumes with its parts swapped, or one replaced. | The checkpoint names a set of the parts that were read. | yes |

**Script.** `scripts/composed_loaders_resume_wrongly.py` shows 1, 2, 3, 7 and 9.

**Tests.** `tests/pytorch/test_composed_loaders.py` has all ten, with stand-ins for torchdata, workers and ranks. `test_proofs_of_place.py` has others of each kind.
