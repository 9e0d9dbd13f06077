# Dividing check, a first collection and a first backup

**Problem.** One front read every pack and judged every copy. `check` took 0.3 to 0.9 ms a merge, so it would have taken a whole day by the lab's 34th.

**The roofline.** A merge of ten rows leaves 2.8 objects and 4.5 kB on a node. Reading and hashing those takes under 10 µs. All the rest was Python, once for each object and copy.

| option | |
| --- | --- |
| Seal each old epoch with one hash | It would not speed the first check, and lost op records or a wrong index can appear later. |
| Give each front some epochs to check wholly | What is reached in an epoch depends on all later ones, and findings have much state. |
| The client divides the requests | Clients of 0.8.0, and collections that start by themselves, would not gain. |
| Keepers or `home` do the work | Keepers have no port, and `home` runs the merge queue. Fronts have gates, and give way to quick requests. |
| **One front follows the links, and others vouch** | Kept. A delegate answers only for packs with which nothing is wrong. Any other pack, and any failed request, takes the old path. So findings are made in one place. |

## Each change

Three local nodes of four cores, with 32,000 merges that 0.8.0 made. Single runs on a shared machine, so trust the CPU before the time.

| | `check`, s | fronts' CPU | holders' CPU |
| --- | --- | --- | --- |
| 0.8.0 | 22.4 | 17.6, nearly all in one | 14.7 |
| Delegates, and each holder **audits** an epoch's log in order and answers with an array | Not timed on free cores | 19.1, under a profiler | 6.2, likewise |
| Small objects are read in bulk from one holder, commits are decoded only as far as their links, and the claims of 1,024 segments are worked out together | 3.0 to 3.3 | 6.8 to 7.3 | 3.9 |
| A usual record's header is compared, and not parsed | 2.2 to 2.6 | 5.6 to 6.6 | 2.7 to 3.5 |

The old batches were of sorted names, which lie all over a log. So each dropped most of it from the cache, and read it again.

**Wrong guess:** that dividing would be enough. It only spread 600 µs a merge, of which a third went to finding each small object by itself.

The same delegates read links for a collection: 8.5 s became 2.5, and the busiest process has a quarter of the CPU.
A backup writes one folder, so its client binds it. It no longer reads each pack back: 8.1 s became 5.3, with a flat profile. Its sets of names go to a temporary file beyond 32 MB.

**Large objects.** With 5 GB of clips and rows on one disk, `check` read 1,289 and 1,474 MB/s, where 12 threads of plain reads made 1,543 and 1,657.

## Together

The same store on eight cores, just after a start, in turn with 0.8.0. There was time for only two runs each.

| seconds | 0.8.0 | now |
| --- | --- | --- |
| `check` | 24.2, 23.5 | 4.6, 3.1 |
| A first `gc` | 9.0, 10.2 | 3.2, 2.9 |
| A first backup | 25.0, 23.6 | 6.5, 5.7 |

So `check` is five to eight times as fast, and **the aim of ten is missed** there. On 16 shared cores it was seven to ten.

Three nodes of one core, in single runs:

| seconds | 12,000 merges | 120,000 |
| --- | --- | --- |
| `check`; a first `gc` | 0.89; 0.73 | 5.3; 6.1 |
| The next `gc` | 0.21 | 0.36 |
| `get` of 1,000; `diff` over 1,000 merges; `status` | 0.37; 0.20; 0.43 | 0.42; 0.23; 0.44 |
| `history`, three samples | 0.41, 0.025, 0.035 | 0.082, 0.055, 0.141 |

## What is left

- Each `gc` still reads every ref twice, so it grows with the branches. `status` now leaps over each prefix.
- The leading front still handles every name, and reads the whole log once to find the archive.
- During a move, copies are verified by name, as before. So are packs whose segments have parts, or are of another epoch.
- A delegate reads from any holder. Sending each pack to a front on one of its holders would save the network on large clusters.

## As of 0.9.0

One front leads a `check` or a full collection, and follows the links. It sends the packs of each epoch, 4,096 at a time, to the fronts of all nodes.
For a collection they read the links. For `check` they also test op records, seals and the index, and vouch for the packs with which nothing is wrong. The leader examines the rest, and repeats any request that fails.
Each holder verifies an epoch's copies in the order of its disk. Both jobs save their place, and resume.
