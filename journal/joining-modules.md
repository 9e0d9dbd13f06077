# Joining small modules, and the field's words

**Problem.** A review, by a model, compared the source with six projects of its kind. Their median files have 143 to 435
lines, and ours had about 100, so one subject was spread over several files. It also found private words where the field
has its own, and several words with two meanings.

**Chosen.** Modules of one subject were joined, each as a section under its former docstring. A script moved the code and
rewrote the imports, so that the step could be repeated on a tree that others were still changing.

| modules, without `__init__.py` | before | after |
| --- | --- | --- |
| All | 803 | 556 |
| Under 100 lines | 375 | 119 |
| Median lines | 106 | 176 |

`git log -S NAME` finds where a function of an older entry went.

**Joins that were planned and dropped.**

| join | why not |
| --- | --- |
| Signing S3 requests, or probing a bucket, with the other S3 calls | A folder and the readers of links would have needed the `s3` extra. |
| `helpers` with `answers`; a node's `usage` with its `children` | Clients would have loaded more of the engine, and `hedgerow enrich` aiohttp. |
| `isal` with `codec`; `naming` with `objects` | A supervisor would have loaded NumPy. |
| `api/differences` with `outcomes`; the filters' `terms` with `steps` | Pickles of 0.4.0 name those modules. The first was joined, and split again. |
| `holder` with the `blobs` role's `handlers` | It made a cycle with `repair`. |
| `stalls`, `syncing` and `mounts`; `listener` and `idle`; `sqlite_files` and `sqlite_room`; and five more | A test replaces a clock, a limit or a call in one of them, and would have replaced it in the other too. |
| `masks` with `states`; the listings of removed ids and of recordings | `masks.encode` and `removed.page` say what they do only with their modules' names. |

**Terms.** Names that are stored or sent by name did not change. So the key of the leader term is still `reign`, and the
index's proof is still the file `witness`.

| before | after |
| --- | --- |
| reign | leader term |
| a pack that rides | an inline pack |
| vigil, of a machine and of a bucket | suspend detector; reachability |
| seat, of a gate and of an enrichment run | admission slot; ownership. A seat is now only a voter's. |
| three classes `Turns` | `SoftSemaphore`, `FairSemaphore`, `HostTurns` |
| witness, of the index, the map and a store's identity | log proof; possible holders; sampled objects |
| the collector's `Mark` | `Marker` |
| fellows, warden, workshop | co-holders, balancer, executor |
| kinship, hindsight, appetite | ancestry, stale-disk check, read admission |

**What still has two meanings.** A witness is both a member's record outside its disk and, in the stored notes, a reverted
merge's last segment. Twins are equal segments in the index, equal pins in a copy, and equal replacements in old cells.
A slot is both the index's and a gate's. Many short class names, such as `Batch` and `Source`, recur in different packages.

**Circles of imports.** Five were excused in `client/` and `engine/`. The client's four are now protocols that name what
a copy or a query adapter uses of a store or a snapshot. The engine's was a real recursion: a join of rows may absorb a
link, which is itself a write. Both halves are now in `drafting/absorbing.py`, and need only a `Draft`.
