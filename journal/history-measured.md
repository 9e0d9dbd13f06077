# Months of history, measured

**Method.** Three local nodes of two cores, with default settings. *Busy* is three cores of a machine with a load of 15 to 90 on 32. *Quiet* is 32 idle cores.
Figures are single runs unless they give a range. `benchmarks/aging.py` made the stores, and `benchmarks/history.py` timed most rows.

| size | how it was made |
| --- | --- |
| 100,000 | Real cycles of ten rows: 228,000 objects, and 262,000 on the quiet machine. |
| 500,000 | The same, and 400,000 more real segments, 4,096 to a commit. So it has far fewer packs and op records than as many merges would. |
| 3 million | A real log and tree, in memory, whose entries name the same segment 4,096 at a time. It is good only for a merge, which reads no segment, and for a start. |

| row | aim | smaller | larger | |
| --- | --- | --- | --- | --- |
| The trunk into a branch far behind, through a front that has not read the log | 5 s at 500,000, and no election | 100,000: 0.35 s | 500,000: 2.4 s, none | met, busy |
| The same at 3 million | 30 s | | 23.8 and 25.3 s, none; 0.5 and 1.1 s for the next team | met, busy |
| The trunk into the smallest and the largest of 30 teams, a tenth shared | 0.5 s at 3,200 writes | 800: 0.09 and 0.03 s | 3,200: 0.30 and 0.04 s | met, busy |
| 1,000 random rows: CPU of fronts and `blobs`, means of ten reads after the first ten | level within 1.5 times | 100,000: 0.15 to 0.17 s | 500,000: 0.18 to 0.22 s | met, busy: 1.2 times |
| An emptied node, from its launch until it is whole | 9.4 s at 100,000 | 100,000: 7.2 to 8.1 s quiet; 10.3 to 12.5 s busy | 500,000: 27 s busy | met when quiet, missed when busy |
| A first backup | 28 s at 100,000 | 100,000: 24 s quiet; 27.5 s busy | 500,000: 80 s for 629,000 objects, busy | met, narrowly |
| Reads through the repaired node, and through another | alike | 100,000: 0.16 to 0.17 s, and 0.18 to 0.19 | 500,000: 0.20 to 0.21 s, and 0.18 to 0.19 | met, busy |
| A killed node, from its launch until it is whole | level | 100,000: 4.7 to 4.9 s busy; 2.5 to 2.8 s quiet | 500,000: 4.5 to 4.7 s; 3 million: 4.8 to 5.2 s | met, busy, but see below |
| `gc` after a forced delete, on disks of 1,000 MB that are full | frees it | An idle store: 850 MB free in 10.6 s | After 2,000 merges, beside a writer that keeps trying: 839 MB in 14.2 s | met, busy |

The aims for repair and backups are a tenth of 0.4.0's 94 and 280 s, which were measured on another day's busy machine. We did not run 0.4.0 again.
These stores have few epochs, so it is [the catalog's own benchmark](a-catalog-that-lasts.md#results) that shows a restart to be level in those.

## What still grows at a start

| process | memory at 100,000, 500,000 and 3 million | why |
| --- | --- | --- |
| `front`, `blobs`, `home`, `keeper` | 61 to 80 MB each, at any size | |
| `journal` | 65, 79 and 121 to 140 MB | It loads a record for every 512 segments, and its log since the last checkpoint. We did not tell the two apart. |
| `index` | 101, 141 and 568 MB; 1.6, 1.1 and 4.4 s of CPU | It reads each run's roster: 24 bytes for a segment of 16 rows or more, and 16 for a twin. |

So **a start is not bounded in these two.** A node is whole without waiting for its index, and another copy answers meanwhile.
Every segment of the largest store is a twin, and each cost a Python object. They now go into one array: by itself, noting 3 million takes 0.24 s and 185 MB, and took 6.3 s and 461 MB.
That makes a look-up of a family 2 µs slower. The table is from before that change. Rosters would have to be mapped, with a checksum for each page, to cost nothing.

## Refilling and backups: what each change gained

At 100,000 merges, busy, with a load of 15 to 35. Runs of the same code differ by 15%.

| refill | seconds | CPU of all keepers |
| --- | --- | --- |
| Before | 13.8, 16.0 | 13.8, 16.8 |
| One write for a batch, with no future for each copy | 12.5, 12.7 | 12.1, 13.0 |
| And names compared as arrays, against a listing of their epoch | 10.7, 10.3 | 9.6, 9.5 |

We expected the first to halve it. But the time was spread over a dozen passes through the names, as text.
**The limit** is about 25 µs of Python for each object, in one keeper, after 2 to 3 s in which the node's processes start. The disk is nearly idle.

| backup | seconds | CPU of the fronts | of the client |
| --- | --- | --- | --- |
| Before | 31.1 | 22.0 | 24.6 |
| A node's own objects found together, with one look at their log | 29.1 | 11.9 | 24.7 |
| And fewer calls for each file in the client | 27.5 | 12.0 | 23.7 |

**The limit** is the client's one thread that makes a file for each object. It had nearly twice the samples of any other in a profile, most of them in `open` and `write`.
Only [packing a backup's small objects](backups-of-small-objects.md) would remove it.

**The largest merge** reads and decodes 1.2 GB of the log in one front, at 7 µs a segment. A list of each block's kinds in its record would spare that. We did not build it.

**An idle keeper** woke for each object that it scrubbed. It now rests after 4 MiB, and a whole node polls feeds twice a second in all, not eight times.
During a backup the three keepers took 7.7 s of CPU before, busy, and 2.0 s after, quiet. The polls, which matter in larger clusters, were not timed.
