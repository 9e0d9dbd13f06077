# The trips of an overlapping merge

**Problem.** Two merges in a hundred overlap, so their median *is* the merge's p99. On 13 machines they had a p99 of 4.5 s, against 0.67 for clean ones. A trace of each call showed why: 10 to 25 trips, one after another, each of which waits for a beat or a busy loop.

| trips in turn | for |
| --- | --- |
| 1 | The kept plan, which proves stale |
| 2 to 3 | The target's ref, and then its pack |
| 2 to 4 | The packs of both trees |
| 0 to 5 | The format of the first segment in the newest leaf, which tells old reverts from new |
| 1 to 2 | The source's claims |
| 1 | The probe |
| 4 | The header, and then the pages, of each rival in turn |
| 0 to 6 | For values, both op records, and the log between the rivals |
| 1 to 4 | The landing, or the refusal with its ids and writers |

**The floor** is five: the kept plan, the ref with its pack, the tree, the probe and the landing.

| option | |
| --- | --- |
| The writer keeps its segment until the merge | It saves four trips, but holds 600 kB for each open branch, for 2% of them. |
| Skip the trees, since the source is one write on a fork | It would be a new rule of merging, for two trips. |
| **Read ahead** | Chosen. It only fills caches. |

When a kept plan names rivals, or has proved stale, a task reads the source's segment and its rivals, each whole and in one call, and the source's tree, time and stretch of the log. A write that knew no rival asks the index first.
It must not look up a rival's time: one that has yet to land has none, and that would be remembered.

Three smaller changes went with it. The read after a wrong guess is a quick one, which brings the head's pack. Formats only rise along the log, so a front remembers the lowest segment that it knows to be new. And a cache that is loading answers its callers itself, one turn of the loop sooner.

Five nodes on eight cores of a busy machine, 200 workers, 10 s, one run each, at 230 and 239 cycles a second:

| ms | before | after |
| --- | --- | --- |
| Overlapping merges, median; slowest | 692; 1,571 | 408; 1,075 |
| Clean merges, median | 85 | 91 |
| All merges, p99 | 688 | 441 |

On 32 cores, with 500 workers and the plain path too, in turn with the commit before: their median took 179, 239 and 227 ms for 390, 319 and 454, and the merge's p99 was 181, 254 and 242 for 419, 325 and 432.

**What is left.** A refusal lists up to 1,000 ids, and for a scattered attach those lie in a hundred segments, which take four more rounds of reads.

## A cliff at 800 million rows

On 13 machines the slowest merges took 15 to 32 s, and made 3,000 reads. The log of slow requests showed each in the same place: a rerun of a scattered attach, asking whether a removal lay between the two writes.
Up to 2,048 entries of the log were scanned for that. Beyond, the index was asked by the rows' ids, which lay in 7,000 segments. At 1,000 cycles a second, 2,048 entries are two seconds.

The choice now weighs both sides: 64 entries may be scanned for each segment that holds a row, up to 131,072. That is by their bytes, 450 against a page of 28 kB, and was not timed at that size.
A scattered rerun that comes later still, or after any removal, reads its ids as before.
