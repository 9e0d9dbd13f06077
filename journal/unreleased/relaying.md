# Relaying

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

**Problem.** [The mover](../one-mover.md) treated every object alike: it asked all machines about it, read it, coded it, decoded it twice, and had every owner read its fragment back. To add a tenth machine to nine moves under one fragment of an object's eight.

**Now** a move plans from the census, in arrays. If k stays, each new owner fetches its fragment straight from a holder, and only that is read back. [The internals](../../docs/internals/repair.md#relaying) have the rule.

## Why that is enough

A fragment is dropped only for the same fragment, read back from another disk. So an object has as many sound fragments of each number as before, whatever is wrong with those that stay. Where fragments become fewer, that argument fails: three copies that become one must not leave the damaged one. So then every owner verifies its own. A test plants each of the two faults. It also fails for an object with two encodings, [which we had missed](bugs/a_relay_dropped_copies_for_unread_fragments.md).

## Figures

`benchmarks/moves.py`: ten nodes' `blobs` and `keeper` on five cores and one disk, with no TLS, on a machine at a load of 50 to 90. Each line is one run, so a third either way is noise.

| seconds, and seconds of CPU | 3 to 9 | refill | replace | 9 to 7 |
| --- | --- | --- | --- | --- |
| 200 objects of 4.1 MB, before | 7.4, 22.9 | 3.2, 7.1 | 4.8, 14.8 | 7.2, 23.3 |
| with relays alone | 6.6, 22.3 | 2.7, 7.0 | 3.5, 8.9 | 6.3, 21.0 |
| and batches of 24 MiB for 4 | 6.8, 21.7 | 2.0, 4.4 | 3.7, 7.4 | 6.1, 16.8 |
| 40,000 objects of 900 bytes, before | 11.1, 29.1 | 2.3, 3.1 | 8.9, 18.7 | 12.8, 32.6 |
| with relays, batches of 16 MiB, and erasing in runs | 5.4, 15.6 | 2.3, 2.2 | 3.0, 4.9 | 6.2, 23.8 |
| and relays of copies that become fewer, a gentle start, and the native walk of a log | 6.9, 20.5 | 2.7, 2.4 | 3.1, 4.7 | 4.9, 16.6 |

Both changes of size change k, so of the large objects only the replacement is relayed. The small objects ended 2 to 4% off even, before and after. Large ones ended 3 to 8% off, but see below.

**Links.** `--link 20` lets each node receive 20 MB a second, so that five cores are not the limit. With 150 large objects, the busiest link was busy for 87, 76, 86 and 90% of the four steps. That shows that the work is pipelined, and not that a real machine fills a real link. The replacement's link carried two thirds more than it had to, since the successor rebuilt its own slots' fragments. Another machine now does, which was not timed.

**Missed.** With free links, the moves are bound by CPU: they wrote about a quarter of the 1 GB a second that this disk takes. Small objects still cost by their count: 50 to 60 µs in a refill, and 120 to 500 in a move, polling included.

## Wrong guesses, and what was not built

- **The mover's planning is the cost.** It was an eighth. The rest was the holders': finding, reading, hashing and erasing single records. A move from three to nine still touches each about thirteen times.
- **Larger batches are free.** One run then ended at 2.36 times the objects' size, and 18% off even. Probably a new version of the map cancelled batches whose gifts were on their way, and the next walk gave them again. Batches that have begun now end, and it has not come back.
- **Sending framed runs of a log** would reach perhaps 3 µs a record. It needs a second way to read, check and append, beside that for files and fragments, and a record's seal must be made anew. At the 3 KB of a small write, today's refill already moves 50 MB a second for each core. It was left.

## What a keeper costs

At 83 cycles a second on 13 nodes a keeper took 30 ms a second on average. The scrub now verifies 8 MiB in one call, and scans come up to 2 s apart while nothing is wrong or moving.

Timed in turn on 32 cores, with that change alone, the role took 2.2, 2.6 and 2.8 ms a cycle before, and 1.6, 2.6 and 2.3 after. That is within the noise. We had profiled five keepers, and taken the cost for fixed. With all thirteen, those that do not bundle took 11 ms a second, or 0.44 ms a cycle at 333. The bundlers, which share the process, took 1.15 ms a cycle more.
