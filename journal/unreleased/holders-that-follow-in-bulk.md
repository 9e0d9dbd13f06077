# The index's other two holders follow in bulk

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

**Problem.** The index took 5.8 ms of a cycle of 10,000 rows on three nodes, and 6.9 on thirteen. The aim was 2.2 on both. **It is missed:** thirteen nodes gain about a sixth, and three nothing.

## Where it goes, and the roofline

A profile of three nodes at 10 million rows: the native module 52%, the kernel clearing fresh pages 18, and Python 14. Searches were about a quarter of the whole, and taking claims in, three times, nearly half.

A cycle stores 7,500 claims and seeks 12,500. A sought id misses the cache in the table and in a guide, and twice more if it is there, at 20 to 45 ns on these machines. That is 0.7 to 1.5 ms.
A holder that only keeps claims and writes runs measured 0.5 to 0.7 ms, so three take 1.5 at least. **With three copies that each build their own runs, 2.2 ms is the floor before any question is sent.**

## What was built

The choice of a holder has [changed since](who-waits-for-the-index.md). Above 200 segments a second, where no zone has a whole copy:

- Fronts keep to a share's first holder unless it is 60 ms slower. The margin was 10 ms, and since a holder's slowness is forgotten, all three were asked under any load.
- Claims ride with the front's next question. The other two holders hear eight times a second.

At any rate:

- A shard that has had no question for a second appends claims to its table without hashing them. The next probe links them, a part of the keys at a time.
- Guides are made only once half a million ids have been sought since the last run.
- Questions of one turn of the loop leave together, so callers need no interface for lists.
- An announced id takes 11 bytes, for 13. By arithmetic that is 29 kB of a cycle's 1,650.
- A run's file is checked once for a list of searches. With answers that make no arrays, that took a small write from 100 to 96 µs on the loop, which is within the noise.

## Measured

The first five of those, by themselves: `hedgerow bench --lean`, saturated for 5 s from 200,000 rows, in turn on an idle machine of 32 cores. That commit had a margin of 110 ms and a hold of 0.2 s, and applied to three nodes too.

| | index, ms, before | after | cycles a second, before | after |
| --- | --- | --- | --- | --- |
| 13 nodes of two cores | 8.9, 5.9, 5.9 | 5.3, 5.0, 5.0 | 608, 699, 720 | 655, 734, 740 |
| 3 nodes of six | 7.0, 5.8, 5.8 | 5.0, 5.2, 4.8 | 565, 749, 751 | 672, 660, 709 |

**Wrong guess: that less CPU would be more cycles on three nodes.** One process then answered everything, and set the pace. So a zone with a whole copy asks its own again.
The margin was halved for the same reason, and the hold shortened after a late holder began to fetch claims. Neither was timed again in a cluster.

One share of four, by `benchmarks/index_shard.py`, on three cores of a machine with a load of 50 to 85. Cells are µs a cycle for its three holders, one run each, and move by a third.

| | before | after |
| --- | --- | --- |
| 600 cycles a second, 10 million rows | 718, 447, 353 | 853, 182, 176 |
| The same at 800 million | 1,043, 729, 442 | 1,333, 343, 336 |
| 4,000 of 100 rows | | 76, 24, 24 |
| 5,000 of 100 rows, with one share as on three nodes | 84, 65, 71 | 78, 63, 57 |

So a large index still costs 1.7 times a small one. In the last two rows the busiest loop took 72 and 71 µs. A real cluster at 470 small cycles a second took 0.5 ms in all, since its questions go one at a time.

**The price** is that the first holder does a fifth more. At 2,000 cycles a second its loop would be near full, and questions would spill to the others. That was not run.

## Not built

| | why |
| --- | --- |
| Build each run once, and copy it | It would save the other holders about half of their CPU, and add 200 kB a cycle to links that are the next limit. |
| Other holders that hear nothing, and copy runs | A failover would wait for up to 8,192 segments to be read. |
| Fewer shares | One share is cheapest, but at 2,000 cycles a second its first holder would receive 280 MB/s. |
| One filter for all ids | A share of 800 million rows has one or two guides already. |

## Small runs that stayed

After a spell of small writes, the index took 7 to 14 ms a cycle on 13 nodes, where a fresh store took 5. Such a spell leaves runs that were too small for a guide, and once a large one follows they are not merged. Every id was sought in each of them. They now get lanes too. The gain was not timed, and they may not be the only cause.

## A spare that was freed too soon

A profile at 250 cycles a second had 23% in clearing fresh pages. Each save set a timer to free the spare table, and none was cancelled, so one could free a later spare just before its use. Now only the last counts, and it waits 30 s, for 15. The gain was not timed.

## A filter that filled

The filter of twins' signatures had four million marks and never lost one. So after a day or two of the lab, by arithmetic, most segments searched every run's roster. It now has eight times the marks, and is made again from the rosters after half a million segments.
