# A cycle's bytes, copies and wake-ups

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

**Problem.** On 13 machines with TLS, a cycle took 39 ms of CPU, moved 1.55 MB in 100 packets, and wrote 1.06 MB. The client sends 0.40. We looked for waste in each byte, call and packet.
**There is little: the keepers gain 0.6 ms, and the rest is within the noise.**

Only these four changes, in turn with the code before: nine nodes with TLS on an idle machine of 32 cores, 400 workers, 10 million rows, three runs of 12 s.

| | before | after |
| --- | --- | --- |
| Cycles a second | 612, 733, 795 | 749, 800, 765 |
| CPU, ms a cycle | 38.6, 30.9, 28.9 | 30.6, 28.2, 29.5 |
| Of which holders | 7.4, 4.6, 4.3 | 4.6, 4.2, 4.3 |
| Of which keepers | 3.0, 1.9, 1.9 | 1.3, 1.1, 1.2 |
| Keepers, from before the load until 6 s after the check | 3.4, 2.1, 2.1 | 1.7, 1.4, 1.5 |
| kB on the wire | 1,486, 1,496, 1,468 | 1,435, 1,440, 1,461 |

All figures below are with TLS, on four cores of a machine that was several times overloaded. Counts are sound. Times are from variants that ran side by side on the same cores, and are good to about 3%.

## Bytes

Counted by method on 13 local nodes, over 805 cycles at 49 a second.

| | kB a cycle |
| --- | --- |
| The client's upload | 413 |
| Fragments to other machines | 639 |
| Claims, to the index's copies | 194 |
| Questions to the index, and its answers | 73 and 59 |
| The journal's batches, feeds and reads | 58 |
| Bundles put | 41 |
| Repair and its feeds | 25 |

That is 1.50 MB. We could not tell the bundler's reads, about 25 kB by reckoning, from those of the benchmark's check. Objects took 778 kB on the disks and the journal 69. This run was too short for the index to write.

No column is needlessly large. An imported row takes 57 bytes, of which the benchmark draws 56 at random, and a value takes 8, with about 3 for its address if it is scattered.
To outlast six of thirteen machines doubles an import. It triples a segment of 95 kB, which has three pieces. Six would save about 48 kB a cycle, for a third more fragments, and we did not try it.

## The bundler did much of its work twice

A producer's second machine stepped in once 128 segments waited. A fast producer writes that many during one round of its first machine. Both then made the same bundle, and one was thrown away.
Now segments gather for 2 s, and a stand-in waits for 16. Three nodes, scattered writes of 1,000 rows at 333 a second, about 6,800 in all, one run each:

| | before | after |
| --- | --- | --- |
| Segments bundled, and of those by a stand-in | 8,439, 2,296 | 6,884, 0 |
| Parts stored, and their MB | 144, 119 | 57, 71 |
| Keepers, ms a cycle | 1.3 | 1.0 |
| kB a cycle written, and on the wire | 132, 141 | 111, 125 |

The price is that a scan of a busy head meets up to 2 s more of unbundled segments, and 16 s while a bundler is dead. We did not time that.

A segment is also fetched in one piece, where its header, claims and pages were three reads. Keepers took 1.5 ms a cycle for 1.7 at 120 a second, in the one pair of runs whose rates were equal.

## A holder's call

`benchmarks/puts.py 7 95000,380000:2 --tls --rate 8`, five runs. Each change is the median against the same run's variant without it, with the worst in brackets.

| change | holders | writer | |
| --- | --- | --- | --- |
| The appending thread sleeps in `poll`. In `read`, it was also woken when the loop took its answer. Turns on a core fell from 24.6 to 21.5 a put. | −2% (+6%) | −3% (+4%) | Kept |
| Puts and reads are served without a task | −2% (0%) | | Kept |
| Connections receive into one shared buffer, which saves a copy and an allocation of 256 kB for each TLS record (`experiments/shared_scratch.patch`) | +1% (+6%) | +1% (+5%) | Left |
| OpenSSL 3.6 in place of 3.0, under the same Python | −2% (+4%) | −3% (−2%) | It is the system's |

With lists of four, in three runs, the newer OpenSSL saved 4% in holders and 10% in the writer. Joining all of a call's parts before TLS changed nothing.
Leaving parts out, in those longer lists, bounds what more could be had from a holder:

| left out | saves |
| --- | --- |
| The checks of fragments | up to 9% |
| Opening and locking the log, and looking at the room, the fence and the keeper's note | 6 to 15% |
| The sync | 13 to 24% |
| The whole append | 46 to 51% |

**Wrong guess, again:** that copies and allocations matter. A call is dear because it wakes a process whose caches are cold, and then waits for the disk several times. Only fewer calls help much.

## Packets

On 13 local nodes at 49 cycles a second, with their idle time, 47% of segments were bare acknowledgements. Linux holds one back for about 40 ms, so it rides on data only if the connection is used that often. Fewer and busier connections would save them.

These machines use BBR, which paces a frame's packets by a timer. We could not add delay to a local link, so whether CUBIC is cheaper is **not measured**.
ChaCha20 did 4.0 GB/s here against 2.8 for AES-256-GCM under OpenSSL 3.0, but that depends on the processor. `aiofastnet` has had no release since [it hung](../what-a-message-costs.md).
