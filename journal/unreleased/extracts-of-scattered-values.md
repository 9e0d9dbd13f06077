# Finding scattered values: extracts

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

**Problem.** Since values [left the guides](../values-by-address.md), a search for values that exist looks in every run: 11 to 26 ms for 10,000, where 0.6.0 took 1.7. Memory must stay under a byte a value.

| option | verdict |
| --- | --- |
| Four bits for each address, which name its run | Reasoned: 0.8 bytes a value once a key is complete, but 8 when it is a tenth done. |
| A union for each group of five runs | Reasoned: ten looks for 22, in four times the memory. |
| Merging runs sooner | Reasoned: all three holders would write every key again, sought or not. |
| **A nameless file with one producer's entries from all large runs** | Built. It has a run's layout, and the same code writes and reads it. |

An extract is made once the looks that it would have spared cost as much as making it. It is dropped after ten idle minutes, when any of its runs is merged, or if it is damaged. All together take at most a tenth of the free disk, and no memory but the page cache.
`tests/index/test_unions.py` repeats each search without it, through restarts, damage, copies and rebuilds.

`benchmarks/index_values.py 50 5`, with 22 runs, on a machine with a load of about 50, one run each:

| 10,000 values, ms | without | with |
| --- | --- | --- |
| Blocks of 1,024 bytes of entries, as in runs | 36 | 12.3 |
| **Blocks of 192** | 37 | **7.0** |

That is five times as fast, and still not 0.6.0's speed: a word of a complete key has 64 claims to check and decode.
**A first or a rare search gains nothing.** By the rule above, a key of 50 million values gets its extract after about a million values have been sought. A folder makes none.
