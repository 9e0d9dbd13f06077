# One guide for all runs

**Problem.** The index took 5.9 ms a cycle on 13 local nodes, and 10 to 11 on 13 machines with 800 million rows. There `perf` gave 14% to [guides](guides-to-runs.md), 12 to tags and entries, 9 to values, and 10 to tables.
The aim was 2.5 ms at any size. **It is missed:** those machines now take about 7.

## The limits

These virtual machines' hosts map memory in small pages, so a read at random costs a walk of two page tables, and that grows with the memory in use. Prefetches do not hide it: three quarters of a search's samples are on them.

| ns for a read at random, in bursts; a quiet and a busy hour | 32 MB | 128 MB | 512 MB | 2 GB |
| --- | --- | --- | --- | --- |
| In huge pages, as runs are on ext4 | 7, 7 | 8, 10 | 9, 20 | 14, 35 |
| In small pages, as on tmpfs; the busy hour | 10 | 15 | 36 | 75 |

A mean cycle has 5,000 new ids, 5,000 look-ups and 2,540 claims of values. With a table and runs, the least is:

| | misses | ms a cycle, by arithmetic |
| --- | --- | --- |
| A new id: the table and the guide | 2 | 0.1 to 0.3 |
| A look-up: those, a tag and an entry | 4 | 0.2 to 0.6 |
| A value: the table, a fence and its coverage | 3 | 0.1 to 0.2 |
| Three holders read 10 bytes of each claim, keep 16, and write 12, at about 30 ns | | 0.7 |
| Twelve holders follow the log, and four answer, in Python | | 0.4, before any message |

So 1.5 to 2.2 ms are spent before the network. Before this work a new id took up to 4.6 misses at 800 million rows, and one more for each merged run.

## The guide

| option | verdict |
| --- | --- |
| Sliced Bloom filters, as before | One miss for each 16 runs, and one query in 60 goes to each run for nothing: 0.3 more misses. Merged runs do not fit a lane. |
| The same in two neighbouring lines | Reasoned: it saves the second walk, but neither of the rest. |
| **Marks: ten bits of the key, and six for the lane** | Chosen. One line answers for 64 lanes of any sizes, and one query in 50 is sent astray in all. A merged run keeps the lanes of its inputs. |
| Marks that also place the entry, in place of tags | Reasoned: it saves a look-up one miss of four, for twice the memory and filling. |
| Marks for the open table too | Reasoned: a look-up saves a miss, and a new id pays one. |
| Tags and entries in one page | A new holder could no longer fetch the tags alone, nor memory hold them alone. |

**The price is memory:** 3 to 6 bytes an id, and up to 12 while it is under 1.2 GB, where guides took about 0.8 GB. The kernel cannot evict it, so it takes an eighth of the machine at most, and the oldest runs then do without.
A guide that lacks room or lanes is made again from the runs, at 17 ns an id, beside the old one. Lanes are not used again, so that happens about every 40 tables. By arithmetic it costs a cycle 0.4 ms with 700 million ids in a share. To copy the marks with new lanes would take a tenth of that, and was not built.

## Each change's gain

`benchmarks/index_holder.py` drives one share with no network. The table has `perf`'s µs a cycle for a first holder, with 10 million rows. Both versions ran at once on neighbouring cores of a busy machine, once.

| change | before | after |
| --- | --- | --- |
| One guide | 34 | 33 |
| The same with 800 million rows, and with tags and entries; minutes apart, on a busier machine | 415 | 367 |
| The guide is filled while a table is saved, and not from the file | 19 | 9 |
| Values are parted by producer as they come, and sorted by digits; code for BMI2 and AVX2 | 28 | 17 |
| Claims stay squeezed until a thread reads them, and ids are not sorted | 25, with 9 on the loop | 16 |
| Cells of 16 bytes for 24, with links apart, which a standby never touches | 42 | 38 |
| The tags and entries of all runs in one loop | 65 | 65 |
| Coverage is searched for 32 values in step | 51 | 47 |

Saving a table of 12 million claims went from 43 ns a claim to 28. Linking it, as a standby must when it takes over, went from 10 to 12.

| ms a cycle for four shares, without messages; pairs at once | before | after |
| --- | --- | --- |
| 10 million rows | 2.62, 2.84, 2.88 | 2.16, 2.35, 2.38 |
| 800 million rows, on ext4 | 3.29 | 2.68 |
| The same on tmpfs, first holders only, under `perf` | 2.97 | 2.34 |

## Standbys were answering half of the questions

In a local cluster a standby cost half of what a first holder did, and not a quarter. A log of the fronts' choices showed why. A slow start, or a stall of 0.4 s that hit all shares, made every front leave every first holder for 8 s. Each standby then hashed all claims, and heard of them one round at a time.

Now a call is compared with those that went to the other shares with it, and what delayed most of them counts against none. Nothing counts while the cluster is quiet. First holders went from 39% of a busy cluster's questions to 96, and standbys from 49% of the index's CPU to 37, in one run each on eight cores.

## The loop

A loop used to give native work 0.3 of its time, whatever else it had to do. Now it keeps such work only while it is under half busy in all. In that benchmark, with 100 million rows and two cores, a first holder kept up with 3,200 cycles a second, at 76 µs on its loop. Before, it made 2,808. Messages come on top.

## In a cluster

On 13 machines with 800 million rows the index took 6.8 ms at 1,286 cycles a second, and 7.3 at 1,563. Its busiest loop computed for 51% of the time, which is the limit above, and was queued for 24%.
Those were other machines than gave 10 and 11, and `blobs` fell as far, so not all of that is this work's. The largest holder had 6.2 GB resident, with its files.

**On one machine no gain was shown.** `hedgerow bench --lean --nodes 13 --cores 2`, for 12 s, gave these ms for the index. The machine matters more than the version.

| | before | after |
| --- | --- | --- |
| Eight cores of a busy machine, 500 workers, in turn | 5.5, 4.3 | 5.0, 4.5 |
| Sixteen quiet cores, 400 workers, about 1,050 cycles a second | not run | 2.7, 2.9, 2.8 |
| Thirty-two cores whose host took up to half, 900 workers | not run | 9.3, 5.6, 10.0 |

**Half the beat** is in `experiments/shorter_beat.patch`. Those 13 machines were bound by waiting, and by arithmetic it spares a cycle 35 to 120 ms there, for up to twice the index's messages. It was not tried there.
On the sixteen cores it made 1,065, 1,060 and 1,035 cycles a second for 1,100, 1,010 and 1,029, with the same p99. On the eight, the cycle's p99 was 2.5 and 2.3 s for 2.6 and 2.9.

## What failed, and what was not built

- **A prefetch at every step,** in place of bursts, took 278 ns a look-up for 191. Longer bursts and other hints changed nothing.
- **Numbers written without branches** made the squeezing of matches no quicker, and one `struct` for a share's bounds was no quicker than two.
- **Wrong guess: that fewer instructions would halve a search.** It is bound by the walks.
- **Sorting a whole round's ids** would share walks. By the figures above it gains 15 ns for 6, which is 0.1 ms.
- **One builder.** To copy a run costs about 40 ns a claim by arithmetic, and 180 kB a cycle. To build it now costs as much.
- **More shares, or more than 32 slots.** Every share's loop sees every write, so more only add messages. Its native work has six threads.
- **Claims and look-ups in 192 kB.** Three holders must each hear 86 bits of 5,000 ids, and one those of 5,000 more: 215 kB, before any value or answer. They take about 300, and tighter codes would save 20. Stored runs are 160 kB more, which the earlier sums left out.
- **70% of the rate with a quarter of the memory.** `benchmarks/evicted_index.py` on two cores made 73, 68 and 80 cycles a second, and 19, 32 and 30 with the entries evicted. [No filter helps](the-index-by-rounds.md#an-index-larger-than-memory), since the reads are for ids that are there.
