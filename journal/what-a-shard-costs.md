# What a shard of the index costs

**Problem.** At every peak on 15 machines each index process took a whole core: 10 to 13 ms a cycle at 10 million rows, and 16 at 800 million.
The aim was half of that, with a loop far from full at 3,000 cycles a second. **Both are missed:** it is 8.2 ms, and `benchmarks/index_shard.py` put the loop at 0.8 of a core at 2,450, while it still asked a shard about only a third of the writes.

## Where it went, and the roofline

A profile at 1,123 cycles a second and 12.1 ms: searches 2.1 ms, writing runs 1.6, filling tables 1.2, waking threads 1.1, and the loop about 5.5. The loop's profile is flat, and goes with messages:
a cycle brought the shards 15 announcements and 7.5 questions, at about 0.2 ms each on those machines.

A cycle's probes are 12,500 queries. At 250 million claims they read about 52,000 cache lines, and a line from anywhere in a few gigabytes costs 12 to 34 ns here, at best.
That is 0.6 to 1.8 ms. Taking in a cycle's 7,540 claims is one miss each, and then 13 bytes of file and 3 of guide in fresh pages, which this kind of machine fills at 0.7 to 4 ns a byte:
0.3 to 0.7 ms for each copy, against about 1.0 measured. **So native work is within a factor of two of what this layout allows, and only fewer copies and messages can halve the whole.**

## A prefetch that misses the TLB is not free

Three quarters of a guide's samples fell on its prefetch. A test program read random lines of 4 GB in huge pages:

| ns a line | prefetch 24 ahead | 72 ahead | 200 prefetches, then their work |
| --- | --- | --- | --- |
| with no other work | 14.5 | 12.1 | |
| with 24 multiplications a line | 85 | 84 | **34** |

We infer that such a prefetch does not retire until its page walk ends, so the instructions between two prefetches decide how many walks overlap. A longer look-ahead does nothing.
Every loop now asks for 128 lines in a burst. With both builds in one process, taking turns, a cycle's probes went from 1.57 to 1.29 ms, and on a busier machine from 2.00 to 1.54.
We had hoped for the test's 2.5 times. Compiling for AVX2 gained nothing clear.

## Messages and copies

One run each of 10 s on 15 machines, with 10 million rows and 1,050 workers. Rates drift by 15%, so compare within a block. A layout is copies × machines in each.

| design | layout | cycles/s | index, ms | all roles, ms | sends | packets | kB written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| every message at once | 3 × 5 | 1,057 | 13.1 | 48.3 | 37.5 | 107 | 1,451 |
| all on a beat of about 55 ms | 3 × 5 | 1,007 | 12.7 | 48.2 | 31.5 | 101 | 1,466 |
| a beat of about 8 ms | 2 × 3 | 1,079 | 7.7 | 42.9 | 30.1 | 92 | 1,284 |
| about 55 ms, and more native work on the loop | 2 × 5 | 1,148 | 8.7 | 42.3 | 27.9 | 92 | 1,340 |
| | | | | | | | |
| every message at once | 2 × 5 | 1,368 | 8.8 | 38.7 | 36.3 | 96 | 1,287 |
| **a short beat, held announcements, and more native work on the loop** | **2 × 5** | 1,388 | **8.2** | 38.3 | 31.5 | 91 | 1,275 |

The second block is of a later source, and one machine lost over half of its time to its host. **So the index fell by about a third, and nearly all of that is the third copy.** The rate did not follow:
slow writes waited longer for their own bytes, coming in and going to the disks, than for the index. None of this was run at 800 million rows, or with writes of 100.

**Wrong guess: that a beat would remove four messages of five.** We had reckoned with 30 fronts of 85 writes a second. There were 60 or more, of under 20, so even 55 ms joined few.
And a fixed number of workers turns each wait into a lower rate. Questions now keep a beat that is in proportion to the cluster's rate, which a front reads from its segments' numbers:
none under 250 writes a second on ten shards, 12 ms at 1,000, and 50 at most. That bounds a shard's messages by the number of fronts, and a batch is one task and one native call there.

**It costs nothing to hold an announcement,** because nobody needs one until its segment is stored and logged, which takes 200 ms or more at a peak.
They are held for ten beats, up to 0.12 s, and leave at once if their own writer gets its number sooner. We expected that to save six sends a cycle, and with the beat it saved five.

**Native work on the loop.** A search for one id took 0.013 ms, and 0.35 through a thread. So the loop now keeps such work for up to 0.3 of its time, in place of 0.1. That was not timed alone.

**Two copies at any size.** [Three](which-index-answers.md) had once given a fifth more cycles, for no known reason. That did not repeat ("Keep two copies of the index in three zones, at any size"). A third copy costs a third of the intake,
the announcements and the memory, and 0.1 MB of disk a cycle. Three machines a copy took the least CPU, but 1.2 to 1.7 cores each, and writes took 80 ms longer; five stay.

**That was the wrong size to judge by, and it is undone.** At 800 million rows, on the same 15 machines ten minutes apart, two copies peaked at 1,104 cycles a second and three at 1,245 (one run each).
With two, the index took up to 1.9 cores of a machine, since each shard answers half again as many questions and each question costs more. The third copy costs 2 ms a cycle there, and also leaves room while one catches up.
The rates do not settle it: the first run had [the slowest leader](relays.md#why-they-were-removed), and with that leader and a starved machine three copies did 1,154.

| not built | why |
| --- | --- |
| One gatherer on each node, between its fronts and the shards | By count it saves seven messages a cycle, adds four on loopback, and passes all claims through TLS once more. |
| An announcement that is also the question, answered when the shard sees the segment in the log | It would save about a fifth of the messages. The holder would be chosen before the store, and a lone write would wait for a poll of the log. |
| A leaner path for each segment in Python | It is about 20 µs of the 100 that a small write costs a shard. |

## Memory and bytes

A node had grown by 0.8 GB since 0.4.0. In a small store that is not the index, which has 0.31 GB of its own after 600 cycles into a million rows, where 0.4.0's has 0.23 to 0.29.
In a large one it can be: two tables of up to 0.53 GB each, and the guides.
The large tables pay, since they are why a claim is [written once](guides-to-runs.md). The second table did not: it waited, unused, for the first to fill.
It is now freed 15 s after its run is saved, and the next is cleared in a thread when a table is three quarters full. The first round into a new table had twice taken 0.5 s, we think for fresh pages.
At 2,450 cycles a second, where no table is freed, `benchmarks/index_shard.py` shows no clear change: 1.18 to 1.25 cores, against 1.08 to 1.24.

Three local nodes on a quiet machine, one run each:

| rows | cycles | kB written a cycle | an index process's own memory, GB |
| --- | --- | --- | --- |
| 1 million | 600 | 1,341 | 0.30 |
| 50 million | 600 | 1,525 | 0.89, then 0.63 |
| 50 million | 5,000, at 250 a second | 1,358 | 0.63 to 1.04 |

A short run's figure depends on whether a table is saved in it. By arithmetic, 600 cycles that save the largest table write about 1.9 MB each, and the long run is 1.4, or 1.6 beyond 512 million claims a machine.

An idle shard now reads the log once a second, where it did four times. That was not timed alone.

## The bad day

Offered 750 cycles a second on the same machines, it did 618, with a merge p99 of 1.3 s and a cycle p99 of 3.1 s, at 78 ms a cycle: 44 in fronts and 15 in the index. The clean peak was 1,388, so the aim of 60% is missed.
No logged slow request had waited in the lane for crowds. The slowest merges, of 1.2 to 2 s, went to the queue three or four times, which was about half of their time, and asked the index two or three times.
Checking a kept plan's premises in the front would save the first of those trips. It was not built.

A front now gives a match to its twins only if it lies in a family that is wanted. `Matches.spread` had been 1.8% of a front's samples on the clean mix, and 2.6% on the bad day. That was not timed alone.
