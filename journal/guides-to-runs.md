# The index: merge the runs, or guide probes through them

**Problem.** A cycle stores 1.4 MB, and wrote 2.1 at 1 million rows and 6.4 at 50 million. The rest was the index. One pass over a cycle's
7,540 claims is 0.105 MB, three zones made it, and each claim was written 3.6 times: once from its table, and then in merges of four runs. At 800
million rows, merging was a quarter of a shard's CPU. Disks are the cluster's last limit, and each pass of two copies takes a ninth of them.

The least is one pass in two copies, 0.21 MB. The obstacle is that a probe reads a cache line in every run, and 250 million claims are 22 unmerged runs.

| option | verdict |
| --- | --- |
| Larger tables, and merges of eight | Reasoned: 2.3 passes and seven runs. It halves neither cost. |
| A standby that merges lazily, since nobody probes it | Reasoned: merges of 8 and of 16 both make two passes at the lab's size. And in the end [every copy answers](which-index-answers.md). |
| Young runs in memory only | Not built. A restart would read them all from the log. |
| A table in memory from every key to its run | Not built. It must grow, and up to 64 scattered values share a key. |
| **The Bloom filters of 16 runs, sliced so that one line answers for all** | Built: a *guide*. It never grows or deletes, and is made again from the runs at a start. |

A node now merges runs of a table's size only 32 at a time, at 512 million claims, and rests as long as each merge took. Its tables reach 16 million claims
when it has 64 million, where they did at 512 million, and close at 4,096 or 8,192 segments in place of 1,024. A folder is unchanged: a command cannot afford to build a guide.

**Measured** with `benchmarks/index_runs.py` at 250 million claims, one run each, on a busy machine. The new side also has [native work in threads](crowds.md).

| | 0.4.0 | guides |
| --- | --- | --- |
| bytes written for a claim | 48.7 | **13.0** |
| taking a cycle in, ms of CPU | 1.21 | 0.85 |
| a cycle's probes, ms | 3.9 | 4.2 |
| of which 10,000 neighbouring values; one id | 0.41; 0.17 | 1.01; 0.57 |
| longest wait to take a segment in, ms | 331 | 18 |
| longest fsync beside it, ms | 123 | 32 |
| memory beside the page cache, GB | 0.36 | **1.9** |
| a restart: segments to read again | 273 | 1,991 |
| just after it, with the runs evicted: pages read for 10,000 absent ids | 312 | 4,460 |

On 15 machines at 800 million rows, a cycle wrote 1,337 kB to store 1,298, at 1,221 a second, and the index took 10.6 ms of CPU where it took 9.0 at 10 million.
That run was 20 s long, so some of the index was still in its tables. Three local nodes, over 600 cycles, wrote 1,342 kB a cycle at 1 million rows and 1,324 at 25 million, where 0.4.0 wrote 1,680.
Little of the index reached the disk in those 12 s either. Over a long time, add 0.1 MB a cycle for each copy, and twice that beyond 512 million claims a machine.

**The price** is memory, a slower restart, and probes that got no quicker. We had expected them to halve. About one query in 60 goes to each run for nothing,
a query for over four values of a word goes to all, and the first three runs of a guide wait for a fourth. Filling guides is a ninth of a shard's samples.
Claims of collected segments also stay longer, since only a merge drops them.

Guides have since come to [hold only ids](values-by-address.md).

With 32 runs, looking for a segment's twin in every roster would have cost about 50 µs. A table of 4 million marks now says when that is needless.
