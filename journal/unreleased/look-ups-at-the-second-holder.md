# Look-ups go to a share's second holder

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

**Problem.** A cycle took 19 ms of CPU on three nodes, and the aim was 10. Thirteen machines carried 1,450 to 1,770 cycles a second with cores to spare, while the index's loops were 75 to 90% full.

**The aim for CPU is missed: it fell by 2 or 3%.** The busiest loop of the index does a third less.

## Where the CPU goes

Three nodes on four cores, saturated for 22 s, took 13.5 ms a cycle. These are per cent of `perf`'s samples of all roles.

| | all | interpreter | kernel | the rest |
| --- | --- | --- | --- | --- |
| The index | 23 | 4.5 | 4.8 | Its native module 11, of which adding claims 2.3 and reading tags 1.6 |
| Fronts, in another run | 34 | 18 | 7 | BLAKE3 1.4, claims 1.4, NumPy 1.1 |

No hash is computed twice, Python's collector does not show, and no run is merged at this size. The index's native loops wait at their prefetches.

**Wrong guess: that fresh pages were a third of the index.** They were in our first profile, but a twelfth in the next. A huge page costs these virtual machines 0.03 ns a byte at one time and 2.1 at another, we suppose by whether the host still backs it. That may be why a first run is so often the worst.

## The second holder

A share's first holder answered every question, while two others only listened. But only rivals need the newest writes. An op id needs the archive, and an attach's ids need what its branch holds.

So from 700 writes a second, where no zone has a whole copy, a probe for ids goes to the second holder if the segments that it needs are 0.1 s old. That holder has heard of them by then. If it is 40 ms slower than the first, the first is asked.
No answer rests on this, since any holder answers only once it has read the log far enough.

`benchmarks/index_shard.py`, with one share of four and 40 million rows, both variants at once on four cores. We added one op id a cycle, and gave ten fronts the rate and the beat that they have at 1,600 cycles a second (`experiments/index_rig.patch`). Cells are µs a cycle for the three holders, one pair each.

| | on their loops | in all |
| --- | --- | --- |
| All at the first | 784, 97, 94 | 828, 150, 150 |
| **Look-ups at the second** | 503, 475, 94 | 547, 559, 131 |
| With four op ids for this share: all at the first | 781, 94, 100 | 844, 162, 156 |
| Look-ups at the second | 509, 500, 97 | 556, 603, 166 |

Those runs left a second holder only once it was 250 ms slower. With 10 ms, on a busier machine, the first loop took 709 and 653 for 938, since each hiccup sent look-ups back. With 40 ms it took 678, 650 and 600, beside 834, 694 and 656 with 10.

**The price** is 0.4 to 0.8 ms a cycle over four shares, since the second holder now hashes its claims and makes guides. That is why it waits for full load, and why three nodes do without.

## What each other change gains

| change, by itself | before | after | measured |
| --- | --- | --- | --- |
| A filling table takes the memory of the saved one: a holder's GB after 105 million claims | 1.64, 1.63, 1.62 | 1.37, 1.38, 1.35 | Two shards side by side |
| The same, seconds of CPU | 14.8, 15.7, 14.4 | 13.6, 15.5, 14.3 | |
| The rows of 10,000 scattered values are listed natively, µs | 410 | 30 | In a loop |
| Rows are sorted with their places in their low bits: a bundle, ns a row | 22 to 61 | 7 to 10 | In a loop, with AVX-512 |
| The same for an attach of 10,000, µs | 138 | 66 | |
| A probe is divided among four shares natively: one id and 10,000, µs | 13, 68 | 1, 29 | In a loop |
| A busy loop keeps work of up to 512 claims: µs a cycle on it | 792 | 775 | One pair in that rig |

All together, by `hedgerow bench --nodes 3 --cores 6 --lean --saturate 96` for 14 s, in turn on an idle machine of 32 cores:

| | before | after |
| --- | --- | --- |
| CPU, ms a cycle | 24.7, 16.6, 18.8 | 16.3, 17.7, 15.4 |
| Of which fronts | 10.8, 7.9, 8.8 | 7.8, 8.4, 7.3 |
| Of which the index | 6.2, 4.3, 4.9 | 4.2, 4.7, 4.0 |
| Of which keepers | 1.0, 0.9, 0.9 | 0.8, 0.8, 0.8 |
| The largest node, GB | 2.31, 2.26, 2.35 | 2.11, 2.15, 2.13 |
| Cycles a second | 544, 523, 780 | 548, 616, 559 |

The medians differ by 13%, but the fronts moved as much and hardly changed. Only the memory and the keepers are beyond the noise. By arithmetic the changes add up to about 0.4 ms. Small writes were not timed.

## What lost

For a busy loop, here and above, we lowered its share for native work from 0.3 to 0.04 in that rig.

| tried | result |
| --- | --- |
| A busy loop keeps all work of up to 16,384 claims | The holder takes a fifth less CPU, but its loop 11 to 20% more, and the loop is the limit. |
| The same for a turn's searches of up to 8,192 (`experiments/inline_turns.patch`) | 15 to 18% less, and the loop 11% more. |
| A guide's cells are marked within the cache, and its lines then swept (`experiments/swept_guides.patch`) | 11, 8 and 15 ns an id for 14, 10 and 15, which is 0.03 ms a cycle. A small run would sweep a whole large guide. |
| On three busy nodes, claims wait for their question | 15.3 and 13.4 ms for 14.3 and 13.7, side by side. |
| `SCHED_BATCH` for all roles | 13.6 and 12.8 ms for 10.4 and 13.4, in turn on a busy machine. |
| [Fewer tasks](plain-cycles.md#left-out) | Nothing that we could measure. |

Native threads that never take the interpreter's lock should give both gains of the first row. We did not build them, since the simulator could not run them.

## Op ids are still sought

We found no way to spare the look-up that is right by construction and lasts a year.

| idea | why not |
| --- | --- |
| A filter of the archive on each node | 50 GB after a year at the target. A bounded one would help only young stores, such as a benchmark's. |
| The ranges of archived op ids, or the highest counter of each prefix | Random op ids, or enough jobs, fill any bounded summary. |
| No look-up on a branch that is younger than the archive | The op id may have been used on an earlier branch of that name, or on another. |
| The leader seeks a whole batch's op ids | Its loop is the other full one, and every commit would wait. |
| A drawn op id names the epoch in which it was drawn, and is refused before that | It needs no trust in clients. But it must outlast restores, and does nothing for jobs that give their own op ids. |
