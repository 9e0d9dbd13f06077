# A store of three million merges

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

**Problem.** Our figures came from stores that were minutes old, and the lab makes 2.9 million merges a day. The aim was that no cost grows with age. **Level** means within 1.5 times between 150,000 merges and 3 million.

**Result.** A job, a restart and a failover are level. `history` of one sample is far from it, and reads of scattered rows slow down as they leave the caches. `check`, a refill and an index that does not fit miss their aims. **A front took 5.5 GB during the first backup.**

## The store, and what distorts it

`hedgerow bench --age 3000000 --batch-rows 10` made it in 59 minutes on three local nodes, with three restarts on the way. Each job merges once. It has 15 million rows, 83 keys and about 30,000 detaches and 3,000 reverts behind it. Every answer on the way was right.
A node has 12.8 GB of objects, 0.57 of index and 0.24 of catalog.

- **It lay in memory,** on tmpfs, so no figure includes a disk.
- The machine's 32 cores had a load of 25 to 400 from other work, and 60 to 110 while the young store was timed, against 25 to 56 for the old. Figures are single runs of `benchmarks/aged_store.py`, which gives medians for quick calls.
- tmpfs refuses `RWF_NOWAIT`, so every read there fails once and goes to a thread. The young store's `get` with 50 keys took 0.39 s from a disk's cache, and 1.9 s from tmpfs.
  **† marks a copy of the code without that flag,** which stands in for a disk that is all cached. It also made the second half of the history.

## The table

Quick rows had three cores for the nodes and their clients. Upkeep had any idle core.

| | aim | 150,000 | 3 million | |
| --- | --- | --- | --- | --- |
| A job through the client: servers' CPU | level | 20.8 ms | 17.9 ms | met |
| A lone cycle, after 1,500 and 30,000 detaches | level | 42 ms | 33 ms | met |
| A revert | level | 35 ms | 36 ms | met |
| Restarting all nodes, twice | level | 11.0, 9.6 s; CPU 24, 21 | 10.3, 8.8 s; CPU 21, 18 | met |
| The first cycle after that | | 0.26, 0.31 s | 0.39, 0.10 s | |
| A cycle as the leader's node is killed | level | 76, 92, 70 ms | 75, 69, 57 ms | met |
| `get` of 2,000 values on one pin; on 30 in turn | level | 35; 31 ms | 35; 37 ms | met |
| A front's peak after 8,000 jobs and reads of 3,000 commits | level | 207 MB | 303 MB | met, barely |
| One of those reads, of 16 scattered ids | level | 12 ms | 30 ms | **missed** |
| `get` of 1,000 random ids with 50 sparse keys | level | 1.9 s | 2.2 s | met on tmpfs; see below |
| A scan's first batch, with a scattered key | level | 1.7, 1.4 s | 5.1, 4.8 s | **missed** |
| `history` of one sample | level | 0.29, 0.03 s | 10.7, 10.5 s | **missed by far** |
| Catching a branch up by 41,000 merges | level | 2.2, 1.8 s | 2.3, 2.0 s | met |
| A first `gc` | | 24 s; CPU 30 | 279 + 530 + 71 s, in three parts, two of them under load | grows |
| A `gc` with 100 new jobs, three times | what is new | 1.2, 0.6, 0.7 s | 3.0, 2.4, 2.8 s in the server | **not level** |
| A first backup † | | 26 s; fronts' CPU 30 | 637 s; 586 | grows |
| The next backup † | what is new | 1.0 s | under 2.1 s | probably met |
| Files in a backup | 1 for 20 merges | 50 | 820 | met |
| `check` † | 0.26 ms a merge | 52 s, or 0.34 ms; CPU 87, the front's 49 | 994 s, or 0.33 ms; the front's CPU 900. Nothing was missing or damaged. | **missed** |
| Refilling a node | bound by bytes | 15 s; CPU 32 | 172 s, or 75 MB/s; CPU 344 | **missed** |
| Rows whose every cell was compared | | all | 21% | right |

The rows for a scan, `history` and catching up were timed through the client, twice each, and are not in that script.

These do not depend on merges, so they have one figure.

| | aim | measured | |
| --- | --- | --- | --- |
| Index memory for a scattered value | under 1 byte when complete, and 2 before | 0.21; 1.2 at 10% done ([not run again](../values-by-address.md)). Over 2 below about 5%. | met, but for a key's start |
| The main job with a quarter of the index in memory | 70% of its rate | 35, 36 and 39%, by a stand-in | **missed** |
| A scan of 50 scattered keys, against import order | 3 times | 3.1 and 2.7, on one node | borderline |
| `get` of 1,000 ids with 50 complete keys | 5 times as fast | 5.5 to 7.7 times, but 1.3 on a cold front ([not run again](reading-many-keys.md)) | met when warm |
| A front that is out of descriptors | closes idle connections | It does, in `test_idle_connections.py`. | met |

**No limit on memory was set.** `benchmarks/evicted_index.py` pages out most of the index's files five times a second, which left 27 to 33% of them mapped. With 12 million rows on a disk and three cores, in turn, the rate fell from 116, 103 and 83 cycles a second to 40, 37 and 32.
The index went from 4 to 6 ms a cycle to 32 to 39. Those runs evicted the coverage too, by mistake, so they may be a little low. The script now spares it, and was not run again.

## Each role, under load

The largest process's MB without mapped files, while lean workers aged the store. Caches fill after each start, so the ages since one matter more than the store's.

| jobs; since a start | `front` | `keeper` | `index` | `blobs` | `journal` | `home` | servers' CPU a job |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 131,000; all, through the client | 422 | 290 | 196 | 140 | 179 | 129 | 15.2 ms |
| 0.48 million; 0.06 | 407 | 333 | 211 | 103 | 283 | 132 | 9.0 |
| 1.31; 0.9, beside a first `gc` | 931 | 663 | 294 | 296 | 250 | 136 | 12.4 |
| 1.56; 0.14 † | 377 | 373 | 279 | 154 | 252 | 128 | 8.4 |
| 2.20; 0.8 † | 640 | 484 | 303 | 209 | 238 | 132 | 7.3 |
| 2.98; 1.6, after a `gc` † | 799 | 435 | 434 | 271 | 230 | 136 | 7.6 |

From the first row to the last, `front`, `index` and `blobs` about doubled, **which is not level by the rule.** Fronts stayed within their caches' 1 GB. They and `blobs` were flat from 1.85 million to 2.6. The index kept rising, we think with its guides and tables, which have limits that this store does not reach.

## What changed

- **Lean workers age a store.** The client's threads made 600 jobs a second at 15 ms. We guessed that 600 of them would fill the lists, but a job took 18 ms, on a busier machine: [each detach spoils every plan in flight](../bugs/merges_that_bring_a_detach_land_one_at_a_time.md).
  With `--lean`, a round's detaches and reverts go first, and a job takes 9 to 11 ms. So the history has fewer such collisions than a lab would.
- **A revert or a removal asked the index once for each producer, in turn:** 230 to 310 calls with its replans. It now asks for 128 at once. One logged revert then made 23 calls, but others still made 250 to 320, and we did not find why. It was not timed alone.

**A wrong guess: that the index's replay is why restarting all nodes takes 14 to 24 s.** Five nodes on three cores took 18 s, and their 3,000 unsaved segments about 1.5 s of CPU. The rest was starting 30 processes, at 1.4 s each. With compiled bytecode, which that checkout lacked, it was 11.7 s. A power cut with lost disks was not tried.

## What still grows

1. **`history`.** Its 10 s are the front's own, with 25 ms of calls to the journal and the index. Halfway, it took 3.7 s and then 0.65. With † it takes 4 s. A short profile points to `earliest`, which searches the trunk for each value's merge. We suspect that those packs overflow their cache. It is not fixed.
2. **Scattered reads,** once segments outnumber the caches. Each then takes three reads: its entry, its header and a page. The `get` of 1,000 ids took 0.2 s in a warm process on the young store's disk, so tmpfs probably hides a rise there.
3. **Op ids stay in the index for good:** 4.2 a job, at 15.7 bytes, of which every probe needs 2.9 in memory. At ten billion merges they outweigh the rows.
4. **`check`, a first backup, a first `gc` and a refill** go by the count of objects. A quarter of `check`'s front reads packs, a sixth tests the index and an eighth judges the holders' answers. Tuning those promised 1.2 times, and was not built. It needs several fronts, each with some epochs.
5. **A first backup's memory.** One front of the node that served it reached 5.5 GB, and kept that, against 0.4 at 150,000. A scan ran meanwhile, but no other node's front passed 1 GB. That is 800 bytes an object, so a first backup of some days of the lab would exhaust a machine. We did not find the cause.
