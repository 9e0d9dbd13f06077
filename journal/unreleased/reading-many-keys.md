# Reading many keys

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files. Its scans [have since been ported](../filters-that-skip.md).

**Problem.** With 50 scattered keys on a million rows, `get` of 1,000 ids took 1.3 s, and a scan was 12 to 17 times slower than with keys in import order. The targets were a fifth of the time, and 3 times.

All figures are through one front of three local nodes, on four cores of a machine whose load was 30 to 100. Trust only large ratios. `benchmarks/many_keys.py` makes a like store.

## `get`

It meets 21,600 segments. We thought that Python for each was all the trouble, and it was 45 µs. But the client also cut the ids into eight shares, which met the same pages: twice over if scattered, and nearly six times in import order.

Now native code walks the list of segments, one cache holds all that it needs of each, and a look-up is shared by producers first. We did not time these apart.

| 50 keys, ms | before | after |
| --- | --- | --- |
| scattered | 1,677 | 218 to 305 |
| in import order | 933 | 133 to 137 |
| scattered, on a front that has just started | 3,530 | 2,550 to 2,730 |

Half of what is left reads and hashes 170 MB of pages, for 200 kB of values. Only smaller pages would cut that.
**A segment that a front has not met still costs 110 µs** (seven nodes, caches off), spread evenly over the reads of its header and its page. A large store is mostly like that.

## Scans

Here our guess was wrong: bundles had already spared the segments. The time went to the index, which found each value so that its bundle's entry could be trusted.

But a commit knows which segments have no rival in it, and all their values stand. So a scan now reads the bundles first, and asks the index only about the rows left. Four words of rows, probed first, tell whether a producer is scattered. Reading its list of bundles would tell too, but then every scan would wait when the metadata has no quorum.

| ten keys, ms | wall | front | index |
| --- | --- | --- | --- |
| in import order | 80 to 95 | 62 to 122 | 54 to 86 |
| scattered, by the index | 1,394 | 1,228 | 948 |
| **from the bundles** | 314 to 391 | 334 to 375 | 4 to 6 |
| the same, decoding in threads: dropped | 316 to 388 | 444 to 609 | 1 to 6 |

That is 4 times the import order. On a second store, whose jobs took random rows and not strides, it was 5 to 6 times. **The target of 3 is missed.** A value takes 33 ns, and no step has over a quarter of it.

It gains little where many segments are contested. A store in which some keys had up to 70% of their attaches stored twice went from 10.0 s to 7.1. Keys of varying size, such as text, still go by the index, since a scan sizes its batches from where they lie.

A read now rests on a flag that only merges and subsets did. `tests/model/test_uncontested_values.py` holds it to the index. The same check passed on the folders of `tests/format/fixtures`, and on twelve random histories that four threads wrote with 0.6.0.

## With 50 keys

The entries' addresses are no longer joined, each segment's state is asked once, and a row is first looked for beside the last. These were not timed apart.
`benchmarks/many_keys.py DIR 1 50` made the store. One node and the client shared three cores. Medians of five or nine scans, in ms, not in turn:

| | in import order | scattered | the front's CPU | times |
| --- | --- | --- | --- | --- |
| before | 401, 448 | 1,880, 1,702 | 1,654 | 4.7, 3.8 |
| now | 434 | 1,331, 1,183 | 1,262, 1,157 | 3.1, 2.7 |

That is at the target of 3, and not safely under it. A value takes 24 ns, of which zstd has a fifth and picking an eighth. One front does all of it, while a scan in import order shares its work with the index.
