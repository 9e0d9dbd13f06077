# The read path

Figures called *quiet* are from a 32-core AMD EPYC virtual machine that ran nothing else. The rest are from a shared one
(load average 5 to 50), which is about twice as fast when idle, so compare figures only within a sentence or a table.

## Against Lance

`python -m benchmarks.peers --seconds 0`: 10 million rows, all columns, quiet, three alternating runs of 200b950 and afe3ad1.

| | Lance, six runs | cluster, before | cluster, after | folder, before | folder, after |
| --- | --- | --- | --- | --- | --- |
| scan, million rows/s | 20.1 to 22.9 | 23.8, 23.7, 38.7 | 43.8, 44.1, 45.8 | 11.5, 11.4, 11.5 | 27.3, 28.6, 22.6 |
| 1,000 ids, ms | 142 to 167 | 88, 128, 88 | 39, 44, 45 | 142, 159, 194 | 79, 84, 97 |
| one id, ms | 1.2 to 1.8 | 2.1, 2.2, 2.2 | 2.5, 1.9, 2.1 | 1.0, 1.1, 1.2 | 1.0, 1.1, 1.0 |

So a cluster scans at 1.9 to 2.3 times Lance's speed and gets 1,000 ids at 3.3 to 4.2 times. A folder misses: 1.1 to 1.4
times, and 1.5 to 2.1. On the idle shared machine, before scans read further ahead, Lance scanned 46 million rows a second,
the cluster 77 and the folder 50.

## What cost the time

**Keeping pages, not reading them.** We had blamed the 4,000 reads and checks of 64 KB in a get. Such a read takes 4.6 µs and
its check 0.6 µs. But the fronts spent 343 ms a get in the kernel, faulting in memory for a cache that the pages outgrew.
A read now earns room in the cache by the time that it took, so slow or small pages are kept at once, and others when they come
up often. The price: when everything fits, a folder reaches its best speed later. Gets of 1,000 ids took 220, 54, 30, 24, 26 ms
as it warmed before, and 85, 73, 53, 41, 25 ms after. We then doubled what time earns.

**One copy.** A page was decoded, sliced, joined, reordered and made canonical, each through Arrow or NumPy.
`values/_assembly.c` copies runs from the stored bytes into the final buffers, for every type. No library does this without
an object for each page. Scans, shuffles, filters and takes of a benchmark's trunk hashed the same as 200b950's.

**Smaller pages lost.** The cost of a read is mostly fixed, so they gained nothing. CPU time, on a folder:

| page | encoding 10,000 rows | 1,000 ids | a scan of 10 million rows |
| --- | --- | --- | --- |
| 64 KB | 0.39 ms | 37 ms | 136 ms |
| 32 KB | 0.51 ms | 35 ms | 172 ms |
| 16 KB | 0.57 ms | 37 ms | 170 ms |

**Threads lost, which is why a folder misses.** A scan's 125 ms of CPU are 38 of reading, 24 of copying, 17 of hashing and the
rest Python. It takes 180 to 220 ms on the event loop, where its memory no longer fits the processor's cache. With the copying
in threads it took 210 to 290 ms. With the reading there too it took 650 ms and 49,000 context switches, as the interpreter lock
is handed over for each page's hash; pages just under 64 KiB avoid that, and still took 340 ms. To go faster, one native call would
have to read, check and copy a whole segment. That needs XXH3 in C, and a way round the `Objects` protocol. We did not build it.

**A cluster's scan** is bound by loopback TCP: a request of 11 MB takes 2.7 ms to make and 2.8 ms to send. With 8 requests ahead
only 5 were under way on average, because they are used in order. 16 took 0.11 s in place of 0.16, and 32 no less.

**Sharing a get** among 4, 8, 12, 16 and 24 requests took 32, 21, 19, 23 and 37 ms. Each costs the client 1.3 ms. One id is
still an HTTP exchange, a call to the index, and some 0.4 ms of small NumPy calls.

**Nulls on the wire.** A benchmark's trunk has 16 keys that few rows have, and their nulls were half of a scan's bytes. They are
now left out. Restoring them in the fetching threads made the scan slower (1.55 s, against 0.95 to 1.23 with the nulls sent).
In the reader's own thread it takes 0.81 s. Quiet, that scan went from 4.8 to 9.7 million rows a second to 10.5 to 12.7.
A get of 1,000 ids there did not clearly gain: 39 to 61 ms before, 38 to 46 after.

**Other sizes,** on a folder with such a trunk, in ms, before and after: 7 ids 13 to 23 and 3 to 4; 150 ids 129 to 263 and 24 to 27;
5,000 ids 253 to 439 and 203 to 276; 60,000 ids 519 to 1,380 and 306 to 340. On a trunk of large imports, 5,000 and 60,000 ids are
no faster than they were once warm. With the objects out of the page cache, that trunk's scan took 1.4 to 1.7 s, much as before,
and 1,000 ids 1.1 s, since the disk is the limit.

## A long log

A pack names only the one before, so 100,000 merges in 67,000 packs were 67,000 reads in turn. With 2 ms added to each read, that
was 1.8 ms a commit, or about 180 s (measured on the first 6,000). Two kinds of pointer lead further back:

- A tree's leaves point into packs all along the line, about one for each 4,096 segments. The client reads 16 stretches between
  them at once, from several processes: 22.7 s.
- A commit's base points a few dozen commits back. A node follows those, and fills in between at once: 7.2 s with both.

Without the delay, on three one-core nodes, it went from 6.4 s to 1.6 s after a restart. A log with merged commits has only the
second aid, and takes 9 s for 200,000. We did not try the fork points of merged branches, which cost a read for each.

## Earlier choices

**Runs, not addresses.** The index answers in words of 64 rows. A read keeps that form (`RowSet`, `Runs`), and expands to an
address for each row only for replaced values. Runs of two or three rows, as under a filter that keeps half, gain nothing from it.

**Sending.** A profile of a clip scan put 30% of the front's samples in joining and encoding the body. We send Arrow's buffers as they are.

**Even shards under a filter.** Dealing matches round-robin needs no first pass, but gives each rank scraps of every page,
and no count. We chose a first pass over the filter's columns, kept as a bitmap. The alternative was not measured.

**The shuffle's sizes** come from sampled values, not from storage estimates, so that tuning those never changes an order.

The native call was built later: see [reading pages in one native call](native-page-reads.md).
