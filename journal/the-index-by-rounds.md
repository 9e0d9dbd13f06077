# The index by rounds

**Problem.** On 13 machines the index took 7.8 ms of a cycle's 38, and the loop of a share's busiest holder 720 µs, so it was full at 1,000 to 1,800 cycles a second. Every share hears of every write. A front announced each to twelve holders, and then asked four.

## The limits

A mean cycle stores 7,500 claims and seeks 12,500. In `benchmarks/index_native.py`, a claim takes 18 to 32 ns to add, 30 to save and 18 to guide. An absent id takes 22 ns, and a present one 110 to 130, for four misses of the cache.
That is 1.3 ms for the holder that is asked, and 0.3 for each that only keeps claims and writes runs. So three copies take **1.9 ms before any message.**

A share's loop sees every write, however many shares there are. More shares only divide its bytes, while its native work already runs in threads. They multiply the messages: a round is two sends for each share.

## What was built

- **A front sends a share's first holder one message a round,** with the claims and questions of all its writes. The other two hear in bulk, up to 0.3 s later, just after a round.
- **The beat is a quarter of the time that writes take to be stored and logged,** once 16 are at that stage, and at most 0.1 s. A beat that followed only the rate was too short on slow machines, which need it most. That one stays as a floor, for when the index itself is the queue. Reads and merges ask several questions in turn, and cut the wait to 20 ms.
- **A holder answers all messages that waited for one round of its shard with one search.**
- **A busy front leaves a first holder only for lasting slowness.** One that hears in bulk must first catch up, which takes longer than a short stall.

## Measured

**The aims were 2 ms a cycle and 200 µs on a share's loop. Both are missed.** No quiet machine was free for runs in turn, so only the counts below are firm.

| `hedgerow bench --lean`, saturated, one run each | before | with rounds |
| --- | --- | --- |
| Seven nodes on eight cores: all sends among servers a cycle | 29.8 | 26.2 |
| The same, round trips | 22.0 | 19.1 |

With rounds of commits and of puts too, 13 nodes on 16 busy cores made 455 cycles a second with 19.3 sends. The index took 7.0 ms of 29.5: a first holder 0.95, of which 0.7 on its loop, and the others 0.3 to 0.5.
By `perf`, 46% was its native module, in a flat profile, 27% Python and 15% the kernel. At that rate a loop keeps its native work, up to 0.3 of its time, and a holder's rounds were only a few segments long. They have since come to follow the fronts' beat, which was not timed by itself.

On [13 slow machines](where-the-time-goes.md) with 800 million rows, one run each and on different sets of them, the index took 11.2 cores at 693 cycles a second before, and 10.9 at 1,230 after. Its busiest loop computed for 870 µs a cycle, and then 440.
Of what is left, searches are 34%, writing runs 14% and adding claims 9%. A quarter of the loop is searches that a thread could do, at [some cost in all](unreleased/look-ups-at-the-second-holder.md#what-lost).

One share of four, in one process with no network, on a busy machine:

| µs a cycle | on the loop | in all |
| --- | --- | --- |
| A first holder, 10,000 rows | 174 | 538 |
| Another holder | 39 | 216 |
| A first holder, 100 rows | 74 | 76 |

That gives 3.9 ms for four shares, and leaves a loop room for about 3,000 cycles a second if messages take no more than 60 µs of each. No cluster was run at that rate.

## Native steps

These come from [earlier work](unreleased/who-waits-for-the-index.md), but for the last row. Figures are three runs in turn on a busy machine, whose third was disturbed.

| change, by itself | before | after |
| --- | --- | --- |
| A head of its own for most words: ns to add a scattered value | 102, 107, 101 | 32, 31, 50 |
| A guide from two runs on: ns for an absent id, with three runs | 78, 75, 70 | 22, 21, 35 |
| Prefetches that keep ahead: ns to add an id | 23, 25, 21 | 18, 18, 30 |
| Bytes of an announced id | 13 | 11 |
| Matches go in the order of their queries, as steps between addresses: bytes for an id | 10 | 1 for neighbouring rows, up to 5 |

## What failed

- **A margin of 0.25 s before leaving a holder** kept one that was 0.2 s slow for good. A margin that grew with the beat sent fronts back to it every second, as the bad news faded.
- **Fronts that disagreed made both holders look slow,** since a question at the second waited for claims that others held back. So the hold is ten beats at most, and a front that has passed a holder over tells all at once for 10 s.
- **A stall lowered the measured rate,** and so ended the rounds just as the backlog came. The rate now fades.
- **Under overload every holder was slow,** so fronts woke the others, which tripled the work. A holder now counts as slow only beside the other shares'.
- **Any cluster above 200 writes a second counted as busy.** That gave six callers on slow disks a beat, which would only slow them.

## Not built

| | why |
| --- | --- |
| A process that gathers all fronts' rounds and deals them to the shares | It would allow any number of shares, but adds a hop and 180 kB a cycle. |
| The first holder passes claims on to the others | It would send 100 MB/s more at 3,000 cycles a second, on links of 300. |
| More than 32 slots | They do not bind. Five shares are usual, and the target's 8 billion rows in 32 would take 4 GB a holder. |

## An index larger than memory

The aim was 70% of the rate with memory for a quarter of the index. **It is missed, and nothing was built for it.** `benchmarks/evicted_index.py`, with 12 million rows on three nodes, made 161 and 119 cycles a second, and 40 and 48 with the entries evicted.

A quarter is 3.5 bytes an id. That holds the tags, so new ids need no disk. But an address alone takes 30 bits among 800 million rows, so each id that is found costs a read. A mean cycle finds 5,000. Here a read took 9 µs of CPU, which is 45 ms a cycle. At 333 cycles a second the disks would need 1.7 million reads a second.

| idea | verdict |
| --- | --- |
| Read neighbouring pages together, at 2.5 µs a page | It would pass this benchmark, by reading its whole small index back five times a second. In a large one the pages are far apart. |
| Guess that an attach's rows are neighbours, and compare the ids in their segment | It would halve the reads. Scattered attaches keep the rest. |
| Attach by address | It needs no look-up, and is the only way that we know to reach the aim. |
