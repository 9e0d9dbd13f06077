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
