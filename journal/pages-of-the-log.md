# Scattered rows read a page of the log each

**Problem.** To read a row, a front needs its segment's entry in the log, and it read entries in blocks of 512, about 200 KB.
While the log fitted the cache, 1,000 random rows took 0.1 s of CPU. At 500,000 merges it did not, and they took 0.9 s. A cold front paid that at any size.

| option | result |
| --- | --- |
| A compact table of what reads need, 56 bytes a segment | Not built. It only moves the cliff, and a cold front would still read the whole log. |
| A directory in each block's object | Not built. It takes a second read, and a new kind of object. |
| List the block's pages in its record (chosen) | One read of 6 KB. The object is the same array as before. The refs grow by half a byte a segment. |

Blocks that earlier releases moved have no list, and are read whole until the collector rewrites them.

CPU seconds in the fronts for `take` of 1,000 random rows, on three local nodes of a busy machine. Each is the mean of 12, and two runs are given.

| | 100,000 segments | 500,000 |
| --- | --- | --- |
| Pages, with all reads gathered through threads | 0.71, 0.66 | 1.20, 1.05 |
| A node's own cached copies read on the loop | 0.24, 0.20 | 0.33, 0.30 |
| Sparse positions placed by a search, not a pass over each leaf | 0.20, 0.18 | 0.27, 0.24 |

That is level within 1.4 times. But the small store is slower than the 0.1 s of the earlier run, since its entries used to be all in memory after one read, and now come a thousand at a time.
About 30% of such a read is the log. What still grows is the number of leaves that it visits, up to one for each row.

**A wrong guess:** that one call for many spans is always better. For a node's own copies it was three times worse.
Each thread gave up the GIL at every short system call, and the native page loader never learned where the objects lay.

**The `get` that took 53 s** was not reproduced. Its keys lay in hundreds of scattered segments, whose kinds a cold front learned by reading most blocks of the log.
That now reads pages. But the same runs had calls that stalled for 5 s on a lagging index, so we cannot say which it was.
