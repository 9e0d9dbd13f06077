# Figures by feature

These were measured as each feature was built, up to 0.4.0, and were not repeated as the code changed. The machines and their
loads differ, so compare figures only within a table. Each section names the command that measures it again.

## Undoing

`python -m benchmarks.undoing story TARGET` merges 100 bad rows and 1,000 bad transcripts, then 500 other branches. It reverts the bad merge while
four writers keep merging, and then merges 500 older branches, of which 100 repeat or build on the mistake. None of it came back.
`python -m benchmarks.undoing scale FOLDER 1000000 50000000` reverts nine merges of 10,000 rows with one key each. Both ran on a busy machine with 32 cores.

| revert | seconds |
| --- | --- |
| The bad merge, on a folder | 0.30 |
| The bad merge, on three local nodes | 0.17 |
| 10,000 rows of 1 million, median | 0.13 |
| 10,000 rows of 50 million, median | 0.17 |

## Backups

`python benchmarks/backups.py TARGET SCRATCH 500 5000` grows a store by cycles of 1,000 small rows. These figures are for three
one-core nodes that shared four cores with the client, on a busy 32-core machine. The later run is the median of three.

| cycles in the store | first backup | a later one, after 50 more cycles | restore to a folder |
| --- | --- | --- | --- |
| 500 | 2.3 s, 1,329 objects, 35 MB | 0.39 s, 133 objects, 3.5 MB | 4.2 s |
| 5,000 | 22.8 s, 13,576 objects, 353 MB | 0.31 s, 135 objects, 3.5 MB | 32.8 s |

## Enrichment

These were measured on one quiet 32-core machine, with all nodes and workers on it.

`python benchmarks/enrichment.py FOLDER --rows 1000000` has 3 nodes, 8 worker processes and an `fn` that costs
nothing. A plain cycle is branch, attach, merge and delete. Each rate is the median of 3 runs.

| batch | plain cycles, samples/s | `enrich`, samples/s | ratio |
| --- | --- | --- | --- |
| 1,024 | 95,400 | 195,000 | 2.0 |
| 10,000 | 818,000 | 1,213,000 | 1.5 |

On the same million rows, a rerun with nothing missing takes 4 ms. Finding a scattered 1% takes 21 ms, where a scan
of only the ids and the key takes 50 ms. Both are single runs, and neither reads a payload.

`STORM_WORKERS=4000 pytest -s tests/enrich/test_enrich_storm.py` starts 4,000 workers at once, as threads of 40
processes, on 20,000 batches and 5 nodes. Calls to `fn` are counted outside the store.

| faults | batches computed twice |
| --- | --- |
| None | 0 |
| 400 workers and the coordinator's node killed together | 400 |

## Time and memory of the commands

`python benchmarks/commands.py SCRATCH` times whole processes on a generated Common Voice corpus of 8 kB clips, against an
embedded store: the median of three runs, and the peak memory. "Cold" means that the clips are not in the page cache.
These figures are from a 32-core Xeon virtual machine that was busy with other work (load average 57 to 114).

| command | 10,000 clips | 100,000 clips |
| --- | --- | --- |
| tar, cold | 1.66 s, 14 MiB | 13.42 s, 16 MiB |
| import, cold | 2.01 s, 494 MiB | 6.59 s, 877 MiB |
| tar | 0.16 s, 14 MiB | 1.36 s, 16 MiB |
| branch create | 0.64 s, 74 MiB | 0.71 s, 75 MiB |
| import | 1.86 s, 503 MiB | 5.81 s, 900 MiB |
| import again | 1.90 s, 573 MiB | 5.57 s, 1056 MiB |
| import --no-audio | 1.25 s, 156 MiB | 1.85 s, 269 MiB |
| attach | 1.53 s, 142 MiB | 1.80 s, 172 MiB |
| merge | 0.75 s, 76 MiB | 0.71 s, 76 MiB |
| pin | 0.62 s, 75 MiB | 0.70 s, 75 MiB |
| log | 0.57 s, 79 MiB | 0.64 s, 80 MiB |
| show | 0.49 s, 80 MiB | 0.57 s, 79 MiB |
| get | 0.86 s, 122 MiB | 1.07 s, 127 MiB |
| branch list | 0.63 s, 74 MiB | 0.62 s, 75 MiB |
| branch prune | 0.63 s, 75 MiB | 0.69 s, 75 MiB |
| export parquet | 1.59 s, 380 MiB | 3.13 s, 765 MiB |
| export webdataset | 2.16 s, 314 MiB | 11.23 s, 588 MiB |
| export lhotse | 3.08 s, 313 MiB | 23.02 s, 571 MiB |
| export nemo | 3.15 s, 309 MiB | 17.66 s, 564 MiB |

From disk, importing 100,000 clips is twice as fast as `tar` reading them. From the page cache it runs at a quarter of
`tar`'s speed, because the store hashes, encodes and fsyncs every byte. Memory is that of the batches in flight,
about 1 GiB at most; `--in-order` halves it. A WebDataset of such small clips imports at about 6,000 a second.

## Object storage

`python benchmarks/object_stores.py` times a cycle's object traffic: a 1 MiB put, a 1 KiB put and four 16 KiB
reads, with three fsynced copies. These are from 32 Xeon cores and one virtual disk, on loopback, with other work
running (load average about 22), so trust the ratios.

| store | cycles at once | cycles/s | p50 ms | p99 ms | CPU ms a cycle, servers + caller |
| --- | --- | --- | --- | --- | --- |
| built in | 3 | 130 | 21 | 77 | 18 + 10 |
| built in | 24 | 283 | 81 | 142 | 22 + 13 |
| built in, `--tls` | 24 | 304 | 74 | 159 | 22 + 13 |
| Garage | 3 | 20 | 132 | 301 | 106 + 10 |
| Garage | 24 | 63 | 362 | 582 | 84 + 9 |

The table was measured with a file for each copy. `python benchmarks/files_or_packs.py` compares that with the log, here on
32 quiet EPYC cores and one virtual disk, for a cycle's mix of sizes:

| layout | puts at once | puts/s | CPU ms a put | disk writes a put |
| --- | --- | --- | --- | --- |
| files | 1 | 459 | 1.74 | 7.1 |
| log | 1 | 1,108 | 0.66 | 3.8 |
| files | 32 | 1,213 | 2.23 | 5.8 |
| log | 32 | 2,561 | 0.28 | 0.2 |

A process's first read of a cached object costs 25 to 90 µs from a log, and about 10 µs from a file. At each start a node
lists its objects, which takes 0.3 s of CPU for a million in logs.

## The size of the ref store

`python benchmarks/refs_level_off.py FOLDER 100 240` runs 100 cycles a second on three nodes, and then replays the
first op ids. On one busy 32-core machine, over 24,000 cycles:

| seconds | 21 | 44 | 89 | 132 | 181 | 234 | 255 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| keys | 7,168 | 17,282 | 28,706 | 21,595 | 29,313 | 31,099 | 31,113 |
| MB | 1.8 | 4.4 | 7.4 | 5.4 | 7.4 | 8.3 | 8.2 |

The collecting keeper used about 2% of a core more than the others. Afterwards, `check` took 5 s for 53,000 objects,
and `gc` 7 s.

With `250 600 keep`, no branch is deleted, at seven times the rate of 3 million a day. After 285 s the ref store held
69,000 to 73,000 refs and 27 to 32 MB, while 150,000 branches were made. Listing them all took 9.5 s.

## Collecting beside writers

`python benchmarks/gc_levels_off.py WRITERS 120` runs one `gc` after another, while writers store 100 kB on a branch and delete it by force.
Three one-core nodes shared four cores with them, on a busy 32-core machine. The disk is one node's, just after a `gc`.

| writers | cycles a second | at 30 s | at 60 s | at 120 s | at rest afterwards |
| --- | --- | --- | --- | --- | --- |
| 30 | 235 | 3.3 s, 69 MiB | 2.9 s, 86 MiB | 3.7 s, 103 MiB | 18 MiB |
| 60 | 330 | 5.1 s, 170 MiB | 5.6 s, 203 MiB | 5.9 s, 191 MiB | 27 MiB |

What stays at rest is about 700 bytes for each cycle, since op ids never expire.

`python benchmarks/prune.py TARGET 2000 15000` times the whole `branch prune` command. On the same nodes it deleted 3,100 branches a second
of 2,000, and 1,800 a second of 15,000. In a folder with 10,000 it deleted 1,250 to 1,700.

## Filters and subsets

`python -m benchmarks.filters TARGET ROWS shard ranks subset spills` measures these, with a filter that half of the rows pass at random.
The cluster had three nodes of two cores. It shared a busy 32-core virtual machine with the readers, and a range covers two to five runs. A shard's time is the median of 63.

| | 20 million rows | 100 million rows |
| --- | --- | --- |
| The first reader of a filter, cluster | 0.2 to 1.0 s | 1.6 to 2.0 s |
| A later reader's shard of 64, filtered and not, cluster | 15 and 11 ms | 34 and 23 ms |
| The same in a folder | 14 and 7.5 ms | 28 and 15 ms |
| From the first of 256 ranks to the last, for a shuffled batch under a new filter, while merges go on | 0.9 to 1.4 s | 3.8 to 5.3 s |
| Making a subset, cluster | 1.6 to 1.9 s | 8.4 s |
| Scanning that subset, and its whole source, cluster | 1.4 and 0.5 s | 8.5 and 1.6 s |
| Counting an epoch's `Batches` by duration, cluster: the first reader, and a later one | 4.7 s and 1 ms | 43 s and 1 ms |

A rank's first shuffled batch waits for its first buffer, of up to 1,048,576 rows. With small rows, a smaller `buffer_rows` starts sooner.
A subset is slow to scan where its rows are finely interleaved with others, as here.

On 10,000 clips of 33 kB, counting languages read 56 kB through `to_dataset()` or `to_polars()`, and 330 MB from the snapshot's own stream.
One row by `id`, with its audio, read 33 kB.

## Recovery times

A node cannot tell whether its disk is the one that it stopped with. So a member that starts counts for nothing until it
has caught up with a leader. If too few members are left to have one, all must be present, and they go on from the best journal.

| situation | what happens | time |
| --- | --- | --- |
| A process exits. | The supervisor starts it again. | |
| The leader dies, pauses or is cut off, whether or not its node leads etcd too. | Another member takes over, and calls move to it. | 0.4 to 0.7 s without writes |
| A member restarts, with its own disk or an old, empty or damaged one. | It takes what it lacks from the leader. Damaged files go to `journal/set-aside/`, which you may delete. | 2 s until it is `up` |
| A majority of members have restarted, and all are running. | A cold start: they compare their journals, and the best one leads. | 1 s to the first write |
| A running member's files are deleted or damaged. | Nothing that it serves comes from them, and it writes them again. | |
| A member's etcd exits, or its node restarts. | All members throw their etcd away, and start a new, empty one. The leader serves on meanwhile. | 0.5 s without etcd |
| A member's etcd hangs. | The same, after 10 s, or after 4 s if no other member's etcd serves. | |

The times are from `python benchmarks/failover.py`, on one busy 32-core machine, over loopback.

## Reads

`python -m benchmarks.reads TARGET` loads the data and measures these warm medians, from one reader process. They are the
range of three runs on a quiet 32-core AMD EPYC virtual machine, which also held the cluster: three nodes of ten cores, with
no merges under way.

| read | result |
| --- | --- |
| 128 KB clips | 3.7 to 4.4 GB/s |
| the same, shuffled | 1.7 to 1.9 GB/s |
| the same, filtered to one in eight | 0.69 to 0.77 GB/s |
| ids and two keys of 10 million rows | 43 to 44 million rows/s |
| the same, shuffled | 10 to 11 million rows/s |
| the same, filtered to half | 9.0 to 10.3 million rows/s |
| all seven columns | 29 million rows/s |
| `missing`, where 1% lack the key in ten stretches | 36 to 40 ms |
| `get` of one id with two keys | 2.9 to 3.9 ms |
| `get` of 1,000 random ids with two keys | 16 to 19 ms |
| the same with all seven columns | 32 to 62 ms |
| ids and two keys that lie in 3,000 scattered segments | 8.8 to 10.9 million rows/s |
| a scan of 1,000 keys | 1.3 to 1.5 GB/s |
| `get` of one id with 1,000 keys | 29 to 35 ms |
| a scan of a trunk that `hedgerow bench` left: 10 million rows, 21 columns | 10.5 to 11.7 million rows/s |
| `get` of 1,000 random ids from it | 38 to 46 ms |

An embedded store reads on up to eight cores, once the system has its files in memory. Give each loader worker its own shard
to use more. Benchmarks compares both with other stores.

## Fault runs with the journal

Three runs of 3 or 5 one-core nodes, for 240 to 300 s, made 127 faults and 322,020 calls. They ran on a busy 32-core machine, on etcd 3.4.23 and 3.5.16,
with 33 cycles a second of 1,000 samples. None gave a wrong answer or an error, or needed an operator.

| fault | times timed | longest gap between merges |
| --- | --- | --- |
| one node killed or stopped | 3 | 0.9 s |
| one node back with an empty or old disk | 3 | 0.9 s |
| one node damaged, full, or given another store's index | 6 | 0.4 s |
| one node, or one of its processes, paused | 5 | 0.7 s |
| one node cut off, or its replies lost | 8 | 0.7 s |
| a node wakes while others are cut off, from the waking | 3 | 1.1 s |
| one member's journal damaged, and another node killed or full | 6 | 3.1 s |
| the whole cluster killed, and started with bad disks | 3 | 3.6 s |
| several faults at once or in a row | 15 | 6.3 s |

These are small samples. Such runs seldom harm a member while it catches up, so `tests/cluster/journal/test_catch_up_soak.py` aims at each step of that, with the refs alone.
With `HEDGEROW_SOAK_ROUNDS=25` and `HEDGEROW_SOAK_SEED=11`, its 50 rounds lost none of 46,787 writes and needed no operator. Writes resumed
a median of 1.6 s after the nodes started, and at most 3.8 s.

- **A cold start needs every member.** If a node is down after a restart of all, the refs wait for its return, or for `recover --without`.
- **The gap is the trunk's, and a single call can wait longer,** since its client must first leave the failed node. Under 10 kills, pauses and cuts
  of one node, the longest call of a cycle took 2.8 s.
- **The last `check()` of such a run takes 45 to 71 s on that machine.** It is also what finds damage that nothing has read. If it finds some and takes over 60 s, the
  run ends before a second one can see the repair, and fails. An earlier run of five nodes did.
- **`gc()` can take minutes while faults go on:** 157 s at worst, against 2 s afterwards.
- **A commit that no ref holds can be `Unavailable` by its id** after a full collection dies, for about 40 s, or longer if its successors die too.

## Batches

**Cost.** Batches are planned in windows of 16,384 rows, drawn from all over each source, and a worker plans only the windows of its
own batches. So the first batch takes about the same time and memory for any size of pin, also after a `seek`.

| rows, in a folder | first batch | as rank 255 of 256, 90% through the epoch | memory |
| --- | --- | --- | --- |
| 200,000 | 0.05 s | 0.07 s | 15 to 24 MB |
| 2 million | 0.07 s | 0.10 s | 31 to 41 MB |
| 20 million | 0.15 s | 0.15 s | 38 to 47 MB |

With `max_duration`, about 1% of the batches or fewer do not fit their windows, and end the epoch. To find them, the store plans every
window once for all workers, at about 0.5 s of one core for a million rows. If the sources are in different stores, each worker does so itself.

| clips of 1 to 30 s, `max_duration=600` | padding | batches | Lhotse 2.0, fewest batches | Lhotse 2.0, 300 buckets |
| --- | --- | --- | --- | --- |
| 200,000, uniform | 0.5% | 5,306 | 1.1%, 5,368 | 0.5%, 5,408 |
| 200,000, log-normal | 0.9% | 2,614 | 1.6%, 2,640 | 0.6%, 2,694 |
| 200,000, stored in order of length | 0.4% | 5,306 | 0.9%, 5,349 | 0.5%, 5,409 |
| 2,000, uniform | 3.0% | 55 | 4.9%, 62 | 0.5%, 276 |

Lhotse is its `DynamicBucketingSampler`, at the best of five settings from 10 to 300 buckets. `python -m benchmarks.batches scale FOLDER ROWS...` and
`... padding FOLDER` measure these. The times are medians of three new processes, on a busy 32-core virtual machine.
