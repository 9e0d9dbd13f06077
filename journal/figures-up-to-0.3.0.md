# Figures of 0.2.0 and 0.3.0

A cycle is a branch, a write of 10,000 samples, a merge and a delete. `docs/reference/benchmark-method.md` has the mix
and what is checked. All runs use default settings, three fsynced copies, random ids, and collection running.
No run reported a wrong answer. Each figure is one run unless it says otherwise.

The clusters are small virtual machines (AMD EPYC, 4 GiB a core, 24 GB of disk, a round trip of 1 to 3 ms) with TLS.
Their traffic passes through tunnels that use their own cores, and their speeds differ by up to a factor of two.
"One machine" is a quiet virtual machine with 32 such cores and one disk, which the clients share.

Figures are of 0.2.0, or of commits shortly before it, unless they say 0.3.0.

## The main job at full size

```sh
# on each of 10 client machines of 4 cores, with I from 0 to 9
common="--store $URL --machine $I/10 --base full --rows 800000000 --processes 8"
hedgerow bench $common --run load --load-only
hedgerow bench $common --run top --rate 1000 --seconds 600 --open-branches 4000
```

| machines, in three zones | cores each | on 128 cores | on 194 cores | cluster file |
| --- | --- | --- | --- | --- |
| etcd | 4 | 3 | 3 | `storage = false`, `refs = true` |
| the queues | 2 | 1 | 1 | `storage = false` |
| the index | 4 | 15 | 24 | `storage = false`, `index = true` |
| objects | 1 | 54 | 84 | |

The URL named the index and object machines. The larger cluster is there for its memory and disks: ten minutes at 1,000 a
second add 4.5 billion entries to the index, and 1.4 TB.

| 0.2.0, for 10 minutes, with 4,000 open branches | 128 cores | 194 cores | 194 cores, again |
| --- | --- | --- | --- |
| cycles a second, of those offered | **499.9** of 500 | **1,000.0** of 1,000 | 999.9 of 1,000 |
| merge p50, p99 and longest | 49 ms, **164 ms**, 2.6 s | 80 ms, **303 ms**, 6.0 s | 82 ms, 276 ms, 4.0 s |
| cycle p50 and p99, less the wait | 217 ms, 948 ms | 408 ms, 1,281 ms | 373 ms, 1,116 ms |
| cycles under way after the first and the last fifth | 96, 150 | 425, 426 | 349, 357 |
| longest gap between answers | 0.8 s | 0.1 s | 0.2 s |
| CPU a cycle: servers, client | 50 ms, 3.2 ms | not reported, 3.2 ms | 49 ms, 2.8 ms |
| bytes a cycle: sent, written, stored in all copies | 0.68, 3.46, 2.40 MB | 0.68 MB sent | 0.68, 3.42, 2.40 MB |
| rows of the final trunk and of a pin made under load | 3.8 billion | 6.1 billion | 6.0 billion |

Each run checked every answer, and then every cell of those rows. Loading the 800 million rows took 68 to 76 s.

**0.3.0** ran at `e255a96`, before its last fixes. Those are to recovery, collection, enrichment and importing; the runs have not been repeated after them,
except [on one machine](#one-machine). It ran on machines of the same sizes that were slower: the load took 138 s on 128 cores, and 106 s on 194. On the 274, cores differed threefold
on a fixed loop. On the 128, a cycle took 83 ms of the servers' CPU and 4.5 ms of the client's, whose path is as in 0.2.0.

| 0.3.0, from 800 million rows | offered | cycles a second | merge p99 | cycle p99 | checked, besides every answer |
| --- | --- | --- | --- | --- | --- |
| 128 cores, 10 minutes, 4,000 open branches | 500 | **499.9** | **423 ms** | 1.7 s | logs, counts, and every cell of half of the 3.8 billion rows |
| 194 cores, 15 s, with the queue probably on an etcd machine | 800 | 799.5 | 489 ms | 2.1 s | logs and counts |
| 194 cores, 15 s, straight after the load | 1,000 | 607, overloaded | 8.5 s | 12 s | logs and counts |
| 274 cores, 10 minutes | 1,000 | 999.5 | **1,208 ms: a miss** | 4.2 s | nothing |
| 274 cores, stopped after 80 s | 1,500 | about 900, overloaded | | | nothing |

The 274 cores had 33 index and 126 object machines. 0.3.0 has not repeated the 1,000. At 800 offered, putting 0.2.0 on the queue's machine gave 788 and 638 ms. Its process then took 70% of a core, where it took
half a core at 1,350 on the faster machines. That is not like for like, and the two versions were not otherwise compared at this size.

## Load and size

These runs are on the 128 cores. They checked each answer and the final logs and counts, and did not scan the contents.
`benchmarks/results.json` has the points of both plots.

![Latency against load](plots/latency-against-load.png)

At 800 million rows, for 20 s each, it did 1,188 of 1,200 cycles a second with a merge p99 of 598 ms. The cycle p99 at 100 a
second comes from one stall of 1.2 s; three of eighteen short runs had such a stall, for a cause not found.

**One trunk's limit** lies in the refs, so it is measured with small writes (`--batch-rows 100 --rate 2000 --seconds 120`), on 88 cores.
0.3.0 held 1,998 cycles a second with a merge p99 of 985 ms, and the queue's process took 0.7 to 0.9 of its core. On the same machines 0.2.0 fell behind
after a minute: 1,677, and 30 s. With 80 ms round trips between three machines, 420 threads that only merge did 227 and 232 a second, against 155 to 168 for 0.2.0.
These runs are of commits shortly before 0.3.0.

![Cost against size](plots/cost-against-size.png)

Each point is 12 s at 200 cycles a second, with all background work. From 1 million rows to 800 million, an import's server CPU
did not rise, and its bytes written rose 1.1 times. A scattered attach's CPU rose 1.1 to 1.2 times. Its bytes rose 3.3 times in a
run that began seconds after the load, and 1.9 and 1.3 times in two later ones. Runs this short catch or miss the large
merges of the index and of bundles. The ten-minute runs include them.

## The targets

| what | target | measured | |
| --- | --- | --- | --- |
| 800 million rows, 4,000 open branches, 128 cores | 333 a second for 10 minutes, merge p99 1 s, cycle p99 2 s | above | met |
| 33 a second for an hour | merge p99 100 ms, no slower at the end | 78 ms, and 84 in both the first and the last fifth. On 18 machines of 2 cores, from 10 million rows to 610 million, with 2% of them scanned. | met |
| A cycle at 800 million rows against 1 million | twice the CPU and bytes | above | met, but for one run's bytes |
| One node killed, paused or cut off at 500 a second | no gap over 3 s, the rate back in 30 s | Six faults in 150 s, on an object, an index, the queue's and each etcd machine: longest gap 1.6 s, the rate back within 10 s | met |
| 30 trunks of uneven traffic | the rate of one | 991 of 1,000 offered for 20 s, against 993. Merge p99 539 ms, against 259. | met |
| Twice the machines | 1.7 times the rate | 1.67 (3 to 6 machines), 1.73 (6 to 12) | missed, met |
| Writes against the peers | 50 times the best versioned one, 3 times PostgreSQL, twice the best with ordered ids | 96, 6.6 and 4.4 times, in the worst of three runs | met |
| Reads against Lance | twice its speed | scans 1.5 to 2.4 times, 1,000 ids 1.7 to 4.2 times | scans missed in five of six runs, look-ups in one |
| A node's memory | 3 GB a core | 2.7 GB on the largest node, without the page cache | met, see below |
| Space for rows | twice their Arrow size | 1.44 times (`python -m benchmarks.features space`) | met |
| Space for a scattered value | 40 bytes beyond its own | 31.5 | met |
| Imports of 128 KB clips | 70% of the disks | 920, 1,077 and 1,258 MB/s written in three copies on one machine: 65, 73 and 85% of six direct `dd` writers | met in two of three runs |
| Three times the peak load, and 4,000 clients that retry at once (`benchmarks/overload.py`, one machine) | 80% of the peak rate | 91, 93 and 97%; 79, 83 and 83%, with no errors. On a host that was short of CPU, two of three runs fell to between 32 and 54%. | the retries are on the line |
| 4,000 workers that start in one second (`benchmarks/fleet.py`) | up to 1,000 machines | From 10 machines, all had merged after 4 s, and had finished a half-done enrichment of 20 million rows after 10 s, computing no sample twice. From 800 machines, 0.1.0 took 22 and 30 s. | not repeated on 800 |

The index is read through the page cache. A larger one than fits costs no memory beyond the budget, but the rate falls,
because probes then wait for the disk.

## One machine

`python -m benchmarks.peers` runs the same writes on each store, at 10 million rows, for 8 s with the better of two
numbers of writers. hedgerow has three nodes and three copies; the others, and the folder, have one copy. These are the ranges of
three runs, and for reads of both kinds of id.

| | hedgerow | folder | PostgreSQL 15 | DoltLite 0.51 | Lance 15 | Delta (delta-rs 1.8) |
| --- | --- | --- | --- | --- | --- | --- |
| writes a second, random ids | **173 to 240** | 113 to 143 | 26 to 30 | 1.6 to 1.8 | 1.5 to 1.8 | 0.9 to 1.2 |
| writes a second, ordered ids | **226 to 250** | 119 to 147 | 50 to 57 | 5.9 to 6.9 | 3.5 to 3.9 | 1.4 |
| warm scan of all columns, million rows a second | 33 to 50 | 27 to 32 | 1.5 to 1.8 | 0.8 | 18 to 28 | **81 to 101** |
| one id, ms | 2.1 to 3.9 | 1.0 to 1.2 | 0.2 to 0.3 | **0.04** | 1.4 to 2.4 | 13 to 66 |
| 1,000 ids, ms | 41 to 82 | 79 to 85 | 16 to 22 | **15 to 20** | 142 to 198 | 134 to 202 |

The peak of three nodes is limited by the shared disk. That takes about 3,000 MB/s for its first 10 to 12 GiB and then, usually, 530, so a run of 20 s
falls from about 365 cycles a second to 160. These are alternating runs of
`hedgerow bench --nodes 3 --rows 10000000 --saturate 96 --processes 12 --seconds 20`, in three comparisons:

| | runs | cycles a second: median | range | merge p99, ms | servers' CPU a cycle, ms |
| --- | --- | --- | --- | --- | --- |
| **0.3.0 as released** | 7 | 260 | 239 to 353 | 133 to 821 | 43 to 49 |
| `e255a96`, which ran on the clusters | 7 | 295 | 240 to 331 | 217 to 829 | 43 to 49 |
| 0.3.0, one small fix before its release | 7 | 297 | 259 to 350 | 125 to 404 | 44 to 47 |
| 0.2.0 | 7 | 251 | 242 to 358 | 120 to 818 | 42 to 49 |
| 0.2.0, against the baseline | 3 | 333 | 237 to 339 | 160 to 895 | 44 to 46 |
| `2b7351b`, the first commit that passed the benchmark | 3 | 186 | 152 to 234 | 611 to 923 | 77 to 98 |

In the first two, each median lies within the other's range: the disk decides them. The host was shorter of CPU in the baseline's runs, which widens that difference. With writes of 100 rows from 400 workers, 0.3.0 did 821 to 897 a second,
and 0.2.0 did 869 to 935. In a folder they did 101, and 98 to 110.

## How many machines

`hedgerow bench --rows 10000000 --saturate N --open-branches 0 --seconds 30`, on the same twelve machines of four cores, in
three zones. Each cluster that they divide into ran three times.

| machines | workers | cycles a second: mean | range | merge p99, ms |
| --- | --- | --- | --- | --- |
| 3 | 96 | 201 | 176 to 244 | 175 to 382 |
| 6 | 192 | 335 | 286 to 385 | 227 to 701 |
| 12 | 384 | 578 | 562 to 602 | 308 to 584 |

Three other machines of that size did only 124 to 150, with a merge p99 of up to 1.1 s.

For a store of your own, take the largest of these:

- **Cores.** Allow one for every five cycles a second; the clusters above peaked at nine to twenty, but the slower ones of 0.3.0 held only about four. For 33 a second,
  that is three machines of four cores, with room to lose one.
- **Memory.** Each zone's index machines need page cache for the index: 18 GB for
  800 million rows. Values attached to neighbouring rows need under half a byte each.
- **Disk.** Each zone holds the rows' Arrow size and 40 bytes a row, and all history.

Beyond about six machines in a zone, give the index and etcd machines of their own.

## What the README of 0.3.0 said

- **500 cycles a second into one trunk of 800 million samples**, for ten minutes, with 4,000 open branches and a merge
  p99 of 423 ms. That is on 128 cores, with three copies and every answer checked. It was measured before this version's last fixes,
  and not since; on one machine they changed neither the range of rates nor the CPU a cycle.
- 0.2.0 held **1,000** on 194 cores, with a p99 of 303 ms. This version has not repeated that: on 274 slower cores its p99 was 1.2 s.
- Three nodes on one machine take 173 to 240 writes a second: over 6 times PostgreSQL, and over 90 times Lance or DoltLite.
- Scans are 1.5 to 2.4 times as fast as Lance's, and a look-up of 1,000 ids 1.7 to 4.2 times. One of a single id is slower.

## Fault runs on one machine

Six runs of 3 or 5 one-core nodes, for 300 to 330 s, made 310 faults and 508,639 calls. They ran four at a time on a 32-core machine,
with up to 33 cycles a second of 1,000 samples. None gave a wrong answer or an error, or needed an operator. Nor did two runs of a second
checker, which a model wrote from the documents alone: 48 faults and 53,373 calls.

| fault | times timed | longest gap between merges |
| --- | --- | --- |
| one node killed or stopped | 3 | 0.3 s |
| one node back with an empty or old disk | 2 | 1.0 s |
| one node damaged | 6 | 0.6 s |
| one node paused | 3 | 1.4 s |
| one node cut off, or its replies lost; 21 were `cut from peers` | 24 | 2.3 s |
| a node wakes while others are cut off, from the waking | 15 | 2.0 s |
| etcd's leader damaged and another node killed or full, which of three nodes can leave no sound majority meanwhile | 3 | 9.0 s |
| the whole cluster killed, and started with or without bad disks | 3 | 5.7 s |
| several faults at once or in a row | 48 | 26.4 s |

These are small samples. Every gap over 10 s was a cold start that waited for a node which was down.

Such runs seldom lose a disk during a rejoin, so `tests/supervisor/test_rejoin_soak.py` aims at each step of one, with the refs alone. With `HEDGEROW_SOAK_ROUNDS=20`
and `HEDGEROW_SOAK_SEED` from 11 to 15, its 200 rounds lost none of 130,775 writes and needed no operator. In 96 a voter was given an empty log. Writes resumed
a median of 2.6 s after the nodes started, and at most 6.0 s.

- **A cold start needs every member.** If a node is down after a restart of all, the refs wait for its return, or for `recover --without`.
- **The 3 s hold for the trunk, not for each call.** A client leaves a node that is cut from its peers after about 2 s, and may then
  meet another delay. Under 78 such cuts, 54 of 34,432 writes took over 4 s. The longest took 5.9 s under one cut,
  and 7.5 s under several in a row. After a waking, the last waiting call ended within 7.7 s.
- **`gc()` can take minutes while faults go on:** 157 s at worst, against 2 s afterwards.
- **A commit that no ref holds can be `Unavailable` by its id** after a full collection dies, for about 40 s, or longer if its successors die too.

## Fault runs on separate machines

On two-core machines, with 33 cycles a second of 1,000 samples, the faults were power cuts that drop unsynced writes, forced stops, old and empty
disks, pauses and partitions. **This was `26d716e`, before the release's last changes to the cold start, and has not been repeated.** Five machines took 17 faults and 85,741 calls,
with no violation, and no error at a client with the default timeout. The longest gap was 1.7 s with one node at fault, and 7.5 s at a power cut of all.
A node with an old or empty disk was whole after 21 to 45 s; in another run it took 85 s.
