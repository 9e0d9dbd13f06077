# A storm of reruns, and the shard's loop

**Problem.** Beside 32 workers that rerun one job, each with its own cut, a clean cycle's p99 was 77 times its quiet one. No two reruns are [twins](twins.md), so a probe
got a match for every id in every abandoned copy: 10 to 17 MB after ten seconds. The shard judged a probe's cost by its claims, and ran it on its loop. Then a front
went through the same matches on its own loop, to find the one in a hundred that its commit holds.

| option | verdict |
| --- | --- |
| Every probe in a thread | Not enough. The storm would fill the threads, and the answers would still be decoded on two loops. |
| Index each id once, and a later segment as ranges of earlier ones | Not built. A shuffled rerun has no ranges, and taking a segment in would need a probe in every copy. |
| Send the commit's live segments with each probe | They grow with the store. |
| **Give up at eight matches a cell, and ask again as a crowd** | Built. |

A question first gets an effort in proportion to its size. If that runs out, the front asks for the crowd's segments alone, picks those that its commits hold, and asks
for the matches in those. Crowds take turns in one thread, on the same holder from every front, so they slow only each other. The other segments are still named, as
*unlisted*. A write takes them all for rivals, and a merge for possible removals, which costs at most a needless premise or revision. So invariant 4 is untouched.

Other native work stays on the loop while it has taken under a tenth of the last 20 ms. After that, the searches of one turn go to a thread in one call, and so does a round's
intake. A lone cycle thus pays for no thread. On 15 machines at 800 million rows a shard used up to 1.8 cores, and a quarter of its samples were on the loop.

**Measured** with `benchmarks/overlap.py storm=32 --seconds 8 --processes 4` on three nodes of two cores, one run each. The machine was busy, so the quiet figures are high
and the ratios flatter both sides. The new side has other changes since 0.4.0 too.

| p99 of a clean | quiet, ms | in the storm, ms | times | against 32 workers with fresh rows |
| --- | --- | --- | --- | --- |
| cycle, 0.4.0 | 62 | 1,260 | 20 | 3.7 |
| cycle, now | 49 | 64 | **1.3** | 0.4 |
| merge, 0.4.0 | 18 | 371 | 21 | 5.3 |
| merge, now | 8.6 | 14 | **1.7** | 0.4 |

**What is left.** The storm is gentler than fresh work because its one thread throttles it; the reruns' own rate was not measured. Their cost still grows with the
number of abandoned copies, until those are collected and merged away. Undoing, subsets and `provenance` still ask for all of a crowd's matches.

## Later: 16 matches a cell, and a native lane

At eight, the [bad day](crowds-of-merges.md) went through the lane, so the limit became 32. That took the storm's p99 back to 3.9 times the quiet one.
A profile of the storm showed the shards spending more than the fronts. Each question stored 32 matches a cell before it gave up, and the lane
sorted its matches with NumPy, which held the interpreter while clean questions waited.

Now a search of 1,024 claims or more first tries a sample of 32. Matches are sifted natively, 64 KB at a time, so a pass through a crowd is one call
that keeps only what is wanted. The front names the segments to leave out, in place of those to list, so twins need no second pass.

`benchmarks/overlap.py storm=32 --seconds 7`, on three nodes of a quiet machine of 32 cores. The last row is from a later source and another such machine.

| | limit | a clean cycle's p99, times the quiet one | reruns in the storm |
| --- | --- | --- | --- |
| before | 32 | 4.1, 3.2, 2.6 | 258 to 264 |
| sifted natively | 32 | 4.0, 3.5, 2.2 | 317 to 331 |
| the same | 12 | 1.5, 1.6, 1.4 | 292 to 295 |
| **the same** | **16** | 1.8, 2.5 | not counted |

**Wrong guess:** that the native lane would bring the p99 down. It did not, and the limit did. The slow cycles are probably those of a storm's first moments,
when the lane does not yet throttle it and answers of megabytes pass through the fronts. We chose 16 over 12 to leave room above the bad day's nine.
A clean merge's p99 was 2.9 and 3.1 times the quiet one, which is 14 to 18 ms.

The reruns gained only a fifth, and most of a shard's time in a storm is now the walk through every copy of every id. A rerun's rivals could be
bounded by those of the newest copy that it meets, which would end that walk early. It was not built: the pass that lists the live matches would still walk them all.
