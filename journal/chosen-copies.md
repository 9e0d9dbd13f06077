# Writers choose where their copies go

**Problem.** A name fixed one machine in each zone, so every machine took an equal share of the bytes and the slowest set the pace.
On 15 machines, four writers in five sent all three copies over the network.

| way to choose | why not, or why |
| --- | --- |
| Record the machines in the segment's entry | Reasoned only. Repair, hand-over and "absent" would all need the log, and packs and bundles have no entry. |
| Spend some bits of the name on the place | Reasoned only. Any choice is free, but old names cannot be told from new, and the hash gets shorter. |
| **Try several names** | Chosen. Two bytes at the object's end change its hash, at 1 µs a try. Readers and repair know nothing of it. |

A segment of 330 kB gets 96 tries, and a part of an upload up to 512. Each process scores a machine by the logarithm of the time that its own puts
there have taken, so it needs no reports, and sees a slow link as well as a slow disk. Bad news halves every 2 s. Each answer carries the disk's
free share, which counts for at most a factor of two either way. Unbounded, it would send everything to a new machine, or to one that is
empty because it is slow. The writer keeps a copy unless it is 2% fuller or three times slower than the rest.

## What it gained

15 separate machines of eight cores, 10 million rows, 840 workers, 12 s, one run each. Each pair differs only in the choice.

| | cycles/s | merge and cycle p99, ms | server CPU a cycle, ms | of which `blobs` | kB and packets on the wire |
| --- | --- | --- | --- | --- | --- |
| no choice | 1,091 | 601, 1,402 | 50.5 | | |
| choice | 902 | 769, 1,501 | 49.3 | | |
| later code, no choice | 1,386 | 418, 1,129 | 36.5 | 8.1 | 1,792, 93 |
| later code, choice | 1,398 | 359, 1,236 | 35.2 | 6.3 | 1,559, 85 |

**It saves 13% of the bytes and a fifth of `blobs`, and no rate.** We expected a third more. But these links carried a third of what they can, and
the index processes were each at a full core. In the first pair different machines led, and a branch, which stores no object, took 95 ms against 62.
The choice did work: a machine that had lost a quarter of its CPU to its host wrote 46 MB/s, against 111 without it.

Links that do bind were only simulated. On nine machines the choice raised 64 puts a second to 83. With one machine slowed tenfold, paused or dead, the others kept
97% of that or more. On five they kept 87 to 95%, with or without the choice, since spares do the same job. With every write on one machine, the fullest disk ends within 1.25 times of the emptiest.
That test failed at first: a writer that always kept its zone's copy never heard from the rest of its zone, and filled its disk while they stayed empty.
A machine whose room is unknown now counts as empty.

Three machines have no choice to make. Nor has an object whose name is already fixed, such as a pack or a restored segment.

## The cost of a put

In a profile of `blobs`, the loop's native part and TLS took 58 to 69%, hashing 2 to 3%, and a put's task under 2%. So puts are still tasks, and still hashed on the loop.
`experiments/log_writers.py`, on one busy machine, medians of three:

| | 1 KiB: CPU, ms | time beside a busy loop, ms | 328 KiB: CPU | time beside a busy loop |
| --- | --- | --- | --- | --- |
| **native thread** | 0.34 | 2.0 | 0.87 | 3.0 |
| Python thread | 0.44 | 82 | 0.88 | 6.1 |

The native thread saves next to no CPU. It stays because a front writes its own copy beside a busy loop, where a Python thread waits for the
interpreter's lock. The loop here never rests, which is the worst case.

| a bare synced append of 328 KiB | CPU, ms | time, ms |
| --- | --- | --- |
| **through the page cache** | 0.38 | 1.7 |
| into allocated space | 0.31 | 1.3 |
| `O_DIRECT` | 0.22 | 1.1 |

For three copies that is 0.2 or 0.5 ms of a cycle's 35. Allocating loses the file's size as the place where many processes append, and direct writes
would send the first reads of every segment to the disk. Neither is used.
