# Pages as they were sent

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

**Problem.** In a sampled profile, the way from a request's body to its segment and verdict took about 40% of a front, with 10,000 rows or with 100.
The front expanded the client's pages to Arrow arrays, validated, weighed and sliced those, and then wrote the pages again.
On a busy node each call to pyarrow or NumPy took 3 to 10 µs, whatever its size.

**The limit.** An import of 10,000 rows needs BLAKE3 of 780 kB for its op id and of 570 kB for its object's name, and SipHash of its ids. Stored data fixes all three.
Alone and in the cache they take 0.24 ms, and all the native steps together about 0.35.

## Design

- The client cuts its pages as a segment has them, and says how large each column is. So a front admits a write without reading a page.
- One native call checks a column and expands it. The front hashes those bytes and drops them, and only the pages wait for the put.
- A write that came as Arrow, as in a folder, is turned into pages first. Columns with nulls or other types stay arrays, as do writes over 4 MiB.
- An attach gathers its values into their new order in C. The states of segments, and the rows among the index's matches, are found there too.

[We once thought](../light-pages.md#on-the-wire) that the front must prove each page to be the one that it would write. It need not. Digests and fingerprints hash values, and equal `content_hash`es only spare a comparison.
So any form passes, if it is cut in the usual places and is no larger than the plain one.

## What it gains by itself

Three nodes and the lean driver shared four cores of a busy machine. The commits before and after ran in turn, for 5 s each.

| a front's CPU a cycle, ms | before | after |
| --- | --- | --- |
| 10,000 rows | 7.0, 6.8, 6.2 | 6.1, 5.3, 5.3 |
| 100 rows | 2.8, 2.6, 3.1 | 2.6, 2.8, 2.3 |

The second row is within the noise, which moved the other roles by a third. The stage alone, from an import's body to its object, with 8 MB swept through the cache before each:

| µs, median of 200 | before | after |
| --- | --- | --- |
| node, 100 rows | 605 | 198 |
| node, 10,000 rows | 1,695 | 827 |
| node, 10,000 rows with paths for ids | 1,306 | 1,091 |
| client, 100 rows | 124 | 60 |
| client, 10,000 rows | 374 | 346 |

With paths the client took 253 and then 439. In one process, writing those ids as one page or as many later took the same time, 103 and 106 µs, so we put that down to noise.

## How it was checked

- 1,500 random tables, 658 of them bad, gave the digests, content hashes and refusals that 0.6.0 gives.
- A seeded test damages pages. Whatever passes the check must read alike in the store and in the specification's reader. 300,000 such cases ran once under ASan and UBSan, with no finding.
- A model that tested this built pages in every form from the specification, and damaged them. Of 134,000 cases under both sanitizers, 21,000 passed the check, and all those read alike.
  In such forms, 120 tables gave 0.6.0's counts and digests in a folder, in a cluster, and as replays of op ids that 0.6.0 had stored.
  It found one fault, before the check: [the lists of pages had no limit](bugs/a_list_of_pages_took_forty_times_its_size.md).

## What failed

- SipHash of 16 ids at once, in place of 8, took twice as long.
- The first native look-up read a version's leaves directly. That went round the check which a reader's view makes of each segment, and a test of a damaged log caught it.

## Overlaps

A write or merge that compares 10,000 cells takes 8 to 14 ms of its loop in a folder, and a clean one 2 to 4. Half of that is there with 100 cells too.
No function has over 4% of it: it is hundreds of small steps in NumPy. Asking about a comparison's few segments, in place of each address, gained about 5%.

On the busy machine, one run each, the bad day took 25.5 ms of server CPU a cycle on three nodes against 15.2 for the usual mix, and 27.7 against 18.4 on five. So it would reach 60 to 66% of that rate, and less as clean cycles get cheaper.
A fifth of its merges' plans are made a second time, after a race. To gain much, the joins would have to work on runs of positions. We did not try that, since they hold the merge rules' short cuts.

## Wrong guesses

A front that has just written a branch guesses its head. If the writer goes from front to front, most guesses are wrong, and each stores a segment for nothing and leaves the kept one contested.
A front now stops guessing at a branch once another has written it next. Twenty writes through two simulated fronts store 21 segments, where they stored 30.
