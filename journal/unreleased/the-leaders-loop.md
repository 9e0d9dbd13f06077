# The leader's loop, the queue's, and the followers

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

**Problem.** Every cycle passes two single threads, the journal's leader and the trunk's queue. For 10,000 cycles a second each may spend about 70 µs, and they spent 150 and 110.
On 13 machines the followers cost 2 to 3.5 ms a cycle, and the leader sent 50 kB, which would fill a third of its link at 2,000 a second.

## What was changed

Rigs ran on four cores of a busy machine, in turn with the old code, once or twice each.

| change | what it gains by itself |
| --- | --- |
| **Lists.** The reads, transactions, appends and merges that a process starts in one turn of its loop travel as one call of each kind. | Not timed alone. The native map explains about 20 µs of the leader's 80, and chaining 12 of the queue's 48, so most of the gain is this. |
| **Chaining with no waits.** A batch's states are loaded first. `admits` and `after` are then plain functions, which planners use too. A queue has no task of its own. | `benchmarks/landing.py`: a merge from 40 µs to 27 in batches of 32, and a private write from 109 to 87. |
| **Native pages.** A member applies a batch from its bytes, and keeps no Python object for a row. | Replaying real batches into 900,000 keys: from 25 µs a cycle to 5.7, on every member, and from 437 MB to 290. |
| **LZ4 for a batch's body,** once, at the leader. | Real batches: from 3,285 bytes a cycle to 1,301, for 4 µs. |
| **A beat.** While a crowd waits, the leader rests after each batch. A follower answers once for a batch and its round of reads. | Not timed alone. The map and LZ4 explain at most a third of the followers' gain below. |

Old and new chaining gave the same commits, guards and merge records for 18,124 random proposals, of which 6,106 landed.

## Together

On a quiet machine of 32 cores, with only these changes, three runs each in turn. The rest was then 6 ms on 13 nodes, and is now 9.

| | before | after |
| --- | --- | --- |
| `benchmarks/journal.py`, 8 callers of 128 workers, for 6 s: cycles a second | 5,294; 6,088; 5,547 | 12,565; 9,856; 10,708 |
| its leader, µs a cycle | 165, 137, 154 | 66, 78, 74 |
| its queue | 112, 103, 112 | 54, 70, 64 |
| each follower | 63, 46, 51 | 23, 29, 26 |
| `hedgerow bench` on 13 nodes, near 490 a second: all followers, ms a cycle | 3.7, 3.5, 3.4 | 2.3, 2.4, 2.2 |
| its leader | 1.4, 1.5, 1.4 | 1.1, 1.2, 1.1 |
| a lone worker on three nodes: cycles a second | 63, 52, 61 | 60, 49, 59 |

The first rows have long lists, and end before the collector has much to do. A real cluster's lists are shorter.

**What is left is paid by the second, not by the cycle.** Twelve followers take 0.3 of a core when idle, and about 1.1 at any rate from 500 a second. So the aim of 0.8 ms a cycle is met only from about 1,500 a second.
These are `benchmarks/followers.py` on 13 members:

| cycles a second | followers' ms a cycle, before | after | kB from the leader, before | after | a cycle's four commits, ms, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 100 | 13.5 | 14.4 | 45 | 44 | 11 | 11 |
| 1,000 | 1.72 | 0.84, 1.10 | 36 | 14 | 42 | 38, 44 |
| 2,000 | 0.86 | 0.56 | 36 | 14 | 109 | 56 |

The beat's price is up to 9 ms for each commit of a busy cluster that has CPU to spare. Its effect on the bad day, whose rivals take turns, is not measured at scale.
On three nodes that shared four busy cores, at 70 small cycles a second, a rest of 9 ms was switched off and on six times. The median cycle took 33 to 90 ms without it, and 46 to 108 with it.

## Tried, or weighed

| option | result |
| --- | --- |
| Callers hand over whole lists | They can. But gathering by the turn gives lists to every caller, the queues of private branches included, with one path. |
| One answer for a list of merges | One that a reservation holds would hold the rest for seconds. So the answer comes in parts, and only the unanswered go on to another home. |
| Cheaper frames and futures | A small call costs 13 µs at both ends together in a stream, and 116 alone, over half of it in the kernel. The cost is the packet and the waking, so they were left. |
| Zstandard for bodies | 1,070 bytes for 18 µs, which the leader cannot spare. |
| Resting from three waiting calls | At 100 cycles a second, four commits took 19 ms, not 11, and no CPU was saved. It now starts above three, and is whole at six. |
| Deciding guards in C | Not built. In a real cluster's profile it is 2% of the leader, and the simulator plants faults in that code. |
| Fewer keys | A cycle changes 11. Of its 3.3 kB, packs are 1.1, op records 0.9, refs 0.5 and the log 0.4. Most of that repeats within a batch, so compression took it with no change to the records. |

**Wrong guess:** [earlier](../calls-to-the-leader.md) we dropped a gap between batches, since it slowed a lone cycle. It need not: only a crowd has to wait.

**A trap.** Tests outran the leader's memory with 96 MiB of zeros, which now compress to nothing. They still passed, and no longer forced a snapshot. Their ballast is now random.

## Leaders that fail

On separate machines, leaders resigned three times for losing 22% of their time, as busy virtual machines do. One that loses under a third now stays for a minute after its election, and one that loses over half for only a second.

With `benchmarks/leader_faults.py` on three nodes, under 120 to 150 cycles a second, the slowest call in three trials took 0.45 s with the leader killed, 1.56 s paused, and 1.43 s slowed tenfold. A client gives a silent node 1.5 s.
