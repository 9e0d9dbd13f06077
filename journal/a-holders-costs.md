# What a holder and its keeper cost

**Problem.** On 13 separate machines `blobs` took 9 to 12 ms a cycle and keepers 2 to 4, against 3 and 1.7 on one machine in memory. The aims were 4 and 1.

## Who reads and writes what

A cycle on 13 local nodes, counted at each call:

| | objects | their kB | calls | kB on the wire |
| --- | --- | --- | --- | --- |
| Fronts put segments | 1 | 335 | 1.2 to 2 | 645 |
| Fronts move packs out of the refs, with seven copies | 1 | 1 | With those | 6 |
| Keepers put the index's runs | 0.02 | 80 to 90 | 0.2 | 150 to 165 |
| Keepers put bundles | 0.005 | 28 | With those | 55 |
| Bundlers read scattered segments | 0.28 | 29 | 0.07 | 27 |
| Fronts read, mostly for merges that overlap | 0.4 to 1.4 | 25 to 60 | 0.3 to 0.5 | 22 to 55 |
| Keepers follow each other, and tidy | | | 0.1 to 0.2 | 10 |

On the separate machines, by `perf` and `py-spy`:

| `blobs` | % | keepers | % |
| --- | --- | --- | --- |
| Answering keepers that tidy: fetching, syncing, reading back | About 25 | Tidying, and erasing what is dropped | About 30 |
| Appends in the kernel, of which fresh pages are 11 and syncs 7 | 19 | Bundles | 15 |
| Other reads | 14 | Clearing fresh pages of the heap, for any of these | 14 |
| The Python of puts | 13 | Listing the disk, and comparing with the others | 9 |
| Sockets, TLS and wake-ups | The rest | The scrub | 7 |

**A wrong guess.** We had read the name `_read_start` as the search for records' starts, at 13%. It was every read of a log that waits.
The largest part was a loop: a slow machine makes puts go to a spare or take a lower k, and to tidy one such object makes all its owners sync, and read it from their disks.

## What each change gave

*Alone* is one run with that change switched off and one with all on: 13 nodes on 16 cores and ext4, about 900 cycles a second. The machine drifted by a fifth, so `blobs` is taken as a share of the fronts' CPU, which was 0.37 with all on.

| change | alone |
| --- | --- |
| **At a peak, a keeper tidies one batch in 30 s.** The work is put off, and not saved. What is out of place is as safe as the rest. At first its own gifts counted as a peak, and slowed it in an idle cluster. | 0.43 without. On a quiet machine little is out of place. |
| **The keeper drops a log's pages from the cache behind a stream of writes,** after 4 s and 128 MiB. Appends then use those pages again. | 0.41 without. Getting pages fell from 19% of `blobs` to 12. |
| **A holder syncs the rounds of several fronts together.** A round that has waited lets it wait a quarter as long, and 20 ms at most on 13 nodes. | 0.41 without, and a write was 20 ms quicker |
| The scrub goes in the log's order, and reads 2 MiB at a time into one buffer | It had 26% of a keeper's samples, and now takes 9% of its CPU. |
| Erasing sifts the log's index with NumPy | It was 4 to 5% of a keeper. |
| A bundle's byte planes are split in C | Encoding takes 39 ns a value, for 61 to 86 on a busier machine |
| A keeper's heap keeps buffers of up to 32 MiB | With the scrub's buffer, page faults fell from 8.4% to 6.7. Not timed apart. |
| From 20 machines a round waits for half of the crowd, and moved packs travel with the next round | 31 nodes: 29.4 and 32.1 sends a cycle, for 33.5 to 40.1. The rate stayed. |

**Together,** but for the last three rows, on a quiet machine of 32 cores with one disk, in turn: `hedgerow bench --lean --nodes 13 --cores 2 --saturate 900 --seconds 20 --rows 5000000`.
Each run's files stayed while there was room, so that the next met fresh memory. The disk set the rate, and p99s of 4 to 6 s. It was also so full that tidying was mostly not put off.

| ms a cycle | before | after |
| --- | --- | --- |
| `blobs` | 7.2, 6.6, 6.7 | 3.8, 3.7, 4.3 |
| Keepers | 3.6, 3.6, 2.8 | 2.3, 2.1, 2.3 |
| Cycles a second | 522, 598, 516 | 504, 652, 528 |

With all changes, at about 900 cycles a second, `blobs` took 2.0 and keepers 1.3. **The aim of 1 ms for keepers is missed.** About two fifths of it make and send runs and bundles, and a quarter lists the disk.

**On 13 separate machines** with 800 million rows, at `516f29b1`, `blobs` took 6.7 and 6.1 ms and keepers 1.5 and 1.4, at 1,286 and 1,563 cycles a second. These are single runs on other machines than before, with other work on fronts too. **So both aims are missed there.**
Those runs were bound by waiting. In their writes of over a second, a put took 0.37 s: about 0.14 for its round, by arithmetic, and the rest for the slowest holder. Two machines lost a third of their time to the host, and there is one spare.
Rounds of half the length would take about 60 ms off a write, for up to 2 ms more CPU a cycle. That is untried, and only separate machines can judge it.

**What it costs.** After a large import, a first scan reads from the disks, though memory might have held it all. Under 8 MiB a second on a node, nothing is dropped.
Part of that gain is particular to virtual machines, where the host must first supply a page.

## Thirty-one nodes

`hedgerow bench --lean --nodes 31 --cores 1 --saturate 640` on 32 cores made 37 to 42 sends a cycle before any of this. The earlier 64 was on 16 cores, at a third of the rate: most sends follow the clock.
Of 35, puts were 17, the index 9, the journal 5.5, the homes 2 and reads 1.5. It is now about 31, so the limit of 45 is met, and **the aim of 25 is missed.** A round must call 30 machines, and a front there has only six puts in 0.3 s.

## Paused holders

With more paused holders than spares, a put waited until their links gave them up. Now the spares get the usual patience after 0.5 s, and k then gives way.
In the simulator, with 15 machines, the slowest put beside two paused holders took 1.5 s, and beside seven 2.4. Both now take under 1.

## Stripes: not built

One coded object for a round would save the work for each fragment and for each pack: about 18 records a cycle, at an estimated 30 µs in all processes together. It would save no call, sync, page or byte of TLS, and those are the rest.
Nor would it spare the tidying, whose objects would grow. On 13 machines it would cut 21 kB of a cycle's 1,640, by coding a segment of 95 kB with six pieces for three or four. On 31 it would cut about 130 of 1,740.
Holders still take over the 5 ms on separate machines at which stripes were to be built, but that would not bring them under it. Nor does it pay for compaction, and a new repair, `check` and backup.

## Failed, or left

| idea | verdict |
| --- | --- |
| A holder's process sleeps for 20 ms after each sync, to wake once for many calls (`experiments/naps_of_holders.patch`) | No gain on 31 nodes: 6.1 and 5.0 ms, against 5.8 and 5.1. On 13 a nap would meet only one or two calls. |
| Direct appends | Alone, 0.70 s a GB for 0.97, so about 0.3 ms a cycle. They need padded records, and every process would then read each header from the disk. |
| `RWF_DONTCACHE` | 1.12 s a GB, and headers leave the cache before they are listed. |
| Pieces of 16 KiB | They would gain 21 kB a cycle on 13 machines, but readers would guess the wrong k for old objects, and moves would recode them. **So the bytes are as they were:** fragments take 645 kB, where the least is 572 with no spare. |
| A native append of a round | The work for each record is about a tenth of `blobs`. The rest of its Python is spread over the call. |
| One holder's process on a machine | It would share more syncs, for about 3% of `blobs` by arithmetic, and queue longer on a slow machine. |
| A writer has the spare drop its fragment, once all owners have answered | It would save most tidying, and so allow more puts to turn to spares early. But it is a second way to drop data, and needs its own proof and storms. It is the first thing to try. |
