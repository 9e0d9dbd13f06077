# What a cycle executes in a front

**Problem.** On 15 separate machines a cycle took 17 to 23 ms of the fronts and 6.5 to 9 of `blobs`, and the aim was half. At 33 cycles a second
the servers spent 140 ms on each, against an aim of 50. Samples had shown only a flat profile ([what a message costs](what-a-message-costs.md)), so we counted.

**Both aims are missed.** The fronts went from 21.3 ms to 17.9 and `blobs` from 9.2 to 7.4, in runs 40 minutes apart, and with other work on the index and the leader between them.

## The count, and the roofline

Under `cProfile`, a front of nine local nodes with TLS made **5,229 calls of functions a cycle**, and woke about a dozen times. They included 23 messages to other processes, 43 reads and 27 writes of TLS records,
98 tries of a name for the segment, and 22 look-ups of a tree's nodes. Writing to sockets and TLS were a quarter of the time. No other function had 2%.

The work on an import's bytes takes about 1.4 ms in a loop, and 1.5 MB through TLS about 0.9. So a front's floor is 2.5 to 3 ms on a machine where it took 7 to 12.

**The rest is waiting for memory, not instructions.** Three things say so:

- A small function takes five to ten times as long there as in a loop. Checking and hashing 100 rows takes 67 µs when warm.
- The same front takes 7 to 9 ms a cycle when saturated, and 11 to 12 at 45 a second.
- A Python built with profile-guided optimization and OpenSSL 3.6, in place of a plain build with 3.0, saved the fronts only 6% and `blobs` 13%.

So removing a call gains little unless it also removes a wake-up, or code that nothing else runs.

## Tried

Local pairs are two clusters of three nodes with TLS, run at the same time on the same cores, at a set rate. They differ by about 2% for nothing, which is more than most of the first six changes.
So those have only their share of the profile, and a figure together.

| change | gain alone | |
| --- | --- | --- |
| One timer watches all links | A timer made and cancelled for each call to a quiet link, about 1% | Kept |
| Heads, tokens' hashes and decoders are remembered; a small answer needs no second coroutine | About 2% | Kept |
| The way down to a leaf is remembered, and many states come from one table | About 2% | Kept |
| A write is weighed once, and its lengths are found natively | About 2% | Kept |
| Addresses are claimed in one native pass | About 0.5% | Kept |
| Structs in place of frozen dataclasses | Under 0.5% | Kept |
| *Those six together* | *A front 11.6 to 10.7 ms; the client 5.3 to 5.1* | |
| A request's buffers of up to 1 MiB come from the C heap, and not from Arrow's pool | On a separate machine, a busy front's page faults fell from 780-1,960 to 16-180 in three seconds | Kept |
| Python's own allocator again, with its arenas in huge pages (`cluster/worker/_arenas.c`) | A front 10.9 to 10.7 ms; with 100 rows 7% in one pair and 2% in another. 5 MB less a process. | Kept |
| *Those two on 15 machines* | *Fronts 19.3 to 18.2 ms, all roles 43.0 to 40.0. Another machine led, and the rate rose by a sixth, which is worth some of that.* | |
| Fronts filled to 0.8 of a core, one `blobs`, `SCHED_BATCH` and ChaCha20, all at once | Fronts 18.2 to 16.9 ms, `blobs` 8.0 to 6.6, packets 97 to 90. Locally `SCHED_BATCH` alone gave 2 to 5%. | Left |
| A log's pages are dropped from the cache 8 MB behind its writer (`experiments/drop_behind.patch`) | None: 39.1 ms against 37.2, and `blobs` 8.1 against 7.4 | Left |
| A branch's first write goes to the connection that made the branch | Reads of the refs a cycle: 1.44 to 1.00 when saturated; at a set rate, 1.36 where we had counted 2.1 on nine nodes | Kept |

**Wrong guesses.** `perf` on a machine showed much time in clearing fresh pages, most of them for the page cache, so we expected dropping them to pay. But that report mixed up its processes, and its shares could not be trusted.
And we first threw the last change away, on a noisy total of round trips. Only counting each kind of call showed its gain.

The bundle of four was left because each part has a price. Audio needs both `blobs`. A fuller front makes its readers wait. ChaCha20 does 3.2 GB/s on these processors against AES-256's 1.7,
but only because OpenSSL 3.0 does not use their wide AES instructions, and Python can choose it only by replacing the system's OpenSSL settings.

## An idle node

On nine local nodes, in ms of CPU a second for each process: a member 23, etcd 22, `blobs` 12, the keeper 12, a shard 4, a front 1.3. Nearly all of it is cold wake-ups, at 0.2 to 1.3 ms each.

| what woke them | change | gain |
| --- | --- | --- |
| Each of a node's 13 processes asked the leader, every second, whether the refs had gone back | They share the answer in memory for half a second | A front 1.5 to 1.0 ms a second, a home 1.15 to 0.65, a member 23 to 19 |
| Each pack of a quiet front became an object by itself, with three calls and three syncs | It waits up to 10 s for 32 packs | With the row above, at 13 a second on six nodes: 88 to 84 ms, and 183 to 173 packets |
| The keeper polled eight feeds a second, and a shard read the log four times | Two, and once | Not timed apart |

We did not let an idle front stop looking. It would have to look before its next request, and after a restore each front would end only when a client met it.

## Memory, the client and a folder

**Wrong guess:** that huge pages made a node 0.8 GB larger than in 0.4.0. Half of it was pandas, which Arrow imports wherever it is installed, as soon as a module makes an array.
That was 27 MB in each of 14 processes. A node now refuses to import it. These pairs with 0.4.0 ran at the same time, once each, and under far less load than showed the 0.8 GB:

| | 0.4.0 | now |
| --- | --- | --- |
| A node of eight cores, at 30 and 40 cycles a second, GB | 1.15, 1.25 | 1.23, 1.32, before the arenas |
| A folder, cycles a second | 46.8 | 50.7 |
| A client, ms a cycle: one node; three of four cores; three of eight | 4.3, 4.4, 4.4 | 4.3, 4.6, **5.4** |

The last figure is still a fifth worse. We suppose that it is the [gathering](few-busy-fronts.md), which makes a new connection dial up to eight times, but did not show it.

## On the machines

Fifteen machines of eight cores, 10 million rows, 10 to 14 s, one run each. The machines drift by 15%, and every row also has the other work of its time.

| source | cycles/s | CPU ms a cycle | fronts | `blobs` | packets | kB on the wire |
| --- | --- | --- | --- | --- | --- | --- |
| before | 1,275 | 46.2 | 21.3 | 9.2 | 97 | |
| with the first six changes | 1,223 | 43.0 | 19.3 | 8.2 | 99 | 1,582 |
| with the heap, the arenas and the shared looks | 1,426 | 40.0 | 18.2 | 8.0 | 97 | 1,585 |
| with all | 1,329 | 37.2 | 17.9 | 7.4 | 88 | 1,516 |
| aim | 2,500 | 20 | | | 70 | 1,600 |

At 33 a second, the third source took 155 ms a cycle with a merge p99 of 125 ms. The last took **130 ms, with a p99 of 65**; the aims are 50 and 30. The fronts take 51 of those, nearly three times their cost at the peak, for the same work.

A lone cycle on three machines took **92 ms**, against an aim of 25: the branch 16, the write 45, the merge 14 and the delete 11. A delete is only three round trips and one sync,
so at its price four calls would already miss the aim. We found no step of the front's own that could safely overlap another. A segment must be durable before the log names it, or the index would wait for an object that may never come.
It must be in the log before it asks for rivals, and know those before its head is swapped.

## What is left

A busy front on those machines wakes about 20 times a cycle, mostly for answers that it waits for. Only fewer steps in a cycle would change that, such as one call that branches, writes and merges.
