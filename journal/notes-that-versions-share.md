# Notes that versions share

**Problem.** A commit's notes of reverts, detaches and repeated merges were one map of text, which each planned merge copied and compared whole.
In an aged store, a merge took 46 ms after 16,000 jobs had detached, against 5 ms at first.

| option | result |
| --- | --- |
| Keep the map, and skip the layers that both versions share | Not built. The map is still stored and decoded whole now and then, and ten million notes are a gigabyte. |
| Forget a deleted branch's detaches | Not built. Results that `enrich` has in hand may be of any age. |
| A hash trie for each kind, compared by pointers alone | Not enough, by reading. Hashes scatter, so a fork pays a leaf for each note that the trunk has gained since, and a team's trunk shares no node with another. |
| **The same, where each subtree has the depth of the commit that stored it** | A merge skips what its source stored up to the fork, or up to that line's last large merge (`joined`). |

The nodes lie in the packs of first parents, as those of the segments' tree do, so the collector and backups need know nothing of them.
A new note rewrites one path: about five nodes of 1 KB and a leaf at ten million notes. One decoder reads earlier formats' text, and a branch's next base moves it to the trees.

Only the kinds that never shrink are skipped by depth, in `union.merged`. Whether a merge takes over a standing revert depends on history, so `reverted` still rules on those.
`Derived` needed nothing: it keeps at most 32 checks.

**Wrong guess:** that sharing would be enough. A job that starts from an empty branch shares nothing, and lacks every revert.
So a subtree also has the time of its latest reverted merge, and a younger history skips it. And a job that detached its own value was its own rival, which made it read them all: a small job's ids are now looked up first.

## Figures

`benchmarks/notes.py`, on a folder and three busy cores. Each cell has three runs, in turn with 0.6.0: the median ms of CPU of 60 one-row merges. Each run added 60 such jobs.
0.6.0 reached only 13,497 jobs in the time that ageing was given.

| earlier jobs | merge of a fork | 0.6.0 | of a job from an empty branch | 0.6.0 | peak MB | 0.6.0 |
| --- | --- | --- | --- | --- | --- | --- |
| 800 detached | 6.6, 7.1, 6.2 | 8.8, 8.5, 8.5 | 6.5, 5.3, 5.7 | 6.8, 7.9, 7.2 | 153–164 | 151–171 |
| 16,000 (13,497) | 6.8, 6.9, 5.0 | 40, 50, 40 | 7.7, 6.8, 4.5 | 42, 45, 43 | 214–231 | 212–219 |
| 200 were reverted | 5.3, 6.6, 5.7 | 5.6, 6.5, 6.9 | 6.2, 6.1, 6.0 | 8.0, 7.2, 7.3 | 149–158 | 149–165 |
| 4,000 | 7.1, 5.2, 7.1 | 22, 27, 26 | 7.6, 6.1, 8.9 | 30, 29, 28 | 167–177 | 236–243 |

- A plain job stores 2.2 to 2.8 KB at either age, one that detaches 4.9 to 6.6, and one that is reverted 5.1 to 6.3. That last is about 1 KB more than in 0.6.0, and the others are the same.
  Some runs of both releases showed up to 22 KB, probably because op records were archived meanwhile.
- Memory is the whole process's, with its index and caches. A later count found that the engine's objects outside its caches stay level: 8.1 MiB after 500 detaches, and 8.6 after 8,000.
- A store that 0.6.0 made with 60 mixed jobs got 50 more from each release. Their counts, refusals and last digests were the same.

## What still grows

By reading:

- A source that shares samples with its target is asked about each revert of a merge that only one of them has. That hits a trunk that only merges up, and an overlapping rerun from an empty branch.
- A merge that brings many notes carries them all in its plan.
- Merges that bring a detach still [land one at a time](bugs/merges_that_bring_a_detach_land_one_at_a_time.md).

## Checks by a model that tested it

Thirty random stores of 0.6.0 got 250 more steps with the map of text, and with tiny trees. Counts, refusals and digests agreed.
`tests/simulation/test_shared_notes.py` lost no note in 38 of 40 seeds. In seeds 17 and 21, a bulk merge got no answer in 200 tries while 2% of calls were lost. Once the losses stopped it landed at the next try, and those histories passed too.
