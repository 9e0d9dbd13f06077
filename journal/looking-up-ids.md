# Looking up ids

**Problem.** Under `benchmarks.peers`, three nodes got 1,000 ids in 69 ms in 0.8.0, where 0.5.0 took 20 and PostgreSQL 26. On 16 cores of a busy machine, a build of 0.9.0 took 182.
Unless it says otherwise, a figure here is from two cores of that machine, at 10 million rows, where CPU time says more than the wait does.

## What the time was

- **A front's first look-ups.** On eight cores they took 191, 58, 41 and 42 ms. The benchmark stops after half a second, so a slow start is its median.
  A front judges once whether each segment has very uneven rows, which 0.5.0 did not, with five NumPy calls a column. That was 13% of a first look-up. At 800 million rows nearly every segment is met for the first time.
- **Whole pages.** A checksum covers 64 KB, so 1,000 ids read and checked about 2,700 pages, to use 70 KB of them. That was half of a front's samples.
- **A system call for each segment,** to learn whether the node has its file: 7%.
- **Python's collector.** A tuple and a view for each value made it search the whole process every few look-ups, for 100 ms each time: a fifth of a folder's CPU.
- **Asking whether the commit was collected,** after every read of a branch. It is a call to the leader, and [prevents a wrong answer](counting-links.md#the-steps-in-full-as-of-090). It stays. A front that knows of a pin skips it.

We first blamed the page cache, which a busy node now drops behind its writes. `fincore` showed every object cached.

## Reading less than a page

| option | verdict |
| --- | --- |
| Smaller pages, or a stored sum for each block | A new stored form, which old data would lack. [Smaller pages cost scans](read-path.md). |
| Keep the pages | It takes as much memory again as the page cache, in each front. |
| Read an id unchecked, since it must equal the one asked for | Not built. It spares one column of several. |
| **Note a sum for each 4 KB when a page is checked** | Kept. A note takes 168 bytes, and 11 MB of them cover up to 4 GB of pages. |

A note is found by its page's checksum, so it cannot go stale. Its sums are mixed with that checksum, so a torn one only fails to match, and the page is read whole. That lets a node's fronts, which are forked from one process, share the table without a lock: otherwise each of 30 would have to read every page once.
Every byte that is used is still checked. But a look-up no longer notices damage elsewhere in a noted page, which is left to scans and the scrub.
It gains nothing for a page that is read once, as most are in random look-ups among 800 million rows, nor for ids that are stored as edits of each other.

## Each change's gain

In a folder, in ms for 1,000 ids. Each row adds to the one above. These are single runs of 20 look-ups.

| | wait | CPU |
| --- | --- | --- |
| Before | 55, 71 | 93, 105 |
| Places remembered, and sizes worked out once, without arrays | 59 | 102 |
| Notes, with one place for each | 37 | 61 |
| Two places, a page's head in its note, and no objects for the collector | 35 | 41 |

The first step gains nothing in a warm folder, which makes no such system call. Three nodes' CPU went from 172–192 ms to 109–112 with all three, and to 98 with two threads for a share of 125 ids in place of five.

## On a quiet machine

`benchmarks.peers --ids random` on 32 quiet cores, three runs in turn. "Before" is a build of 0.9.0 from an hour earlier, so it also lacks other work of that hour.

| three nodes | before | after | the best other store, once |
| --- | --- | --- | --- |
| 1,000 ids, ms | 16.6, 19.5, 22.4 | 18.9, 17.2, 17.4 | PostgreSQL 19.9 |
| One id, ms | 3.1, 2.9, 3.1 | 3.9, 2.9, 3.2 | PostgreSQL 0.27 |
| Scan, million rows/s | 45, 51, 43 | 45, 45, 44 | Delta Lake 89 |
| Writes a second, in trials of 3 s | not run | 374, 452, 388 | Lance's MemWAL 498 |

So the 69 ms were not confirmed: with idle cores, the earlier build was already level with PostgreSQL. There these changes gain nothing beyond the noise, since threads had hidden the pages' cost. They save CPU, and waiting only where cores are few.
A scan is still half as fast as Delta Lake's, and writes are 0.75 to 0.9 times MemWAL's, where the aim is twice. RocksDB and DoltLite were not run, for lack of time.

## Scans

Three nodes spent 1.3 s of CPU on a scan of 900 MB, and the client 0.4. Two thirds of it was the kernel's: clearing pages, and copying into and out of sockets.

| tried | result |
| --- | --- |
| An allocator that never gives memory back | 1.17 and 0.33 s. Not kept: each front would hold its peak for good. |
| The system's allocator | 1.56 and 0.47 s |
| Answers of 16 and 8 MB in place of 32, on eight cores | 505 and 591 to 730 ms a scan, against 298 to 363. A request costs about 5 ms of CPU. |

What is left is to send pages as they are stored, with `sendfile`, [as for clips](reading-from-holders.md), and to assemble them in the client. Nodes would then copy nothing. It was not built: the client would do more, and a page of a masked segment holds rows that its reader may not see.
