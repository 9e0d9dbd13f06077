# Reads in a long log

**Problem.** Each commit that was read got a table of 8 bytes for every segment in the log, and a reference cycle kept it after its eviction. A job that reads its own branch meets a new commit, so a front took 1 to 3.6 GB within six hours of the lab.
From 7.8 million segments no view fitted its cache at all. Four more tables, of facts about segments, never shrank. And finding a row by its position listed every leaf of the tree.

| option | why not, or why |
| --- | --- |
| Only break the cycle | The table still grows with the log. |
| A table of fixed size, by the low bits of the number | A scattered key meets the same 80,000 segments in every request. In 4 million slots, 2% of them would evict each other each time (calculated). |
| A sorted array | A binary search for each value, where a scan has about 20 ns for one. |
| A radix tree in NumPy | A lone segment takes a kilobyte, and a look-up four passes. |
| **A hash table of pages of eight** | Chosen. Neighbours cost about 11 bytes each, and a lone segment under 200. Probing is 30 lines of C, since in NumPy it takes a round of calls for each collision. |

Only the last was built. A table that outgrows its budget starts afresh, which is simpler than evicting, and as good once a scan exceeds either.

Checked states are kept by their leaf, which commits share. A view keeps only a serial for each leaf that it has met. `scan_order` goes down the tree by its counts of rows.

**Measured** with `benchmarks/aged_store.py`, three nodes on 32 cores, in turn with 0.6.0, three runs each. The candidate had this change and [shared notes](notes-that-versions-share.md), and neither coded objects nor the new index.

| | 0.6.0, 7,500 jobs | 150,000 | now, 7,500 | 150,000 |
| --- | --- | --- | --- | --- |
| A front's peak while it reads a new commit each time, MB | 147 to 154 | 752 to 768 | 88 to 94 | 138 to 140 |
| One such `get` of 16 ids, ms | 6.2 to 10.1 | 8.4 to 12.0 | 7.3 to 10.2 | 8.3 to 12.5 |
| A `get` of 2,000 scattered values on one pin, ms | | 32 to 62 | | 29 to 62 |
| The same on 30 pins in turn, ms | | 32 to 67 | | 31 to 46 |
| The servers' CPU for a job, ms | | 25.9 to 27.6 | | 20.7 to 22.7 |

Memory still rose by 1.55 times, which just misses "level". We take the rest to be caches that have budgets and were still filling, but did not trace it. The host was busy in the first runs, so the times show only that nothing got much slower.
The job's CPU also gains from the notes, and from having no etcd. At 150,000 jobs 0.6.0 has not met its wall for pins, so that row awaits an older store. A seeded test finds positions among ten billion segments by opening under 50 nodes.

**Idle connections** locked out new clients once a front had no descriptors left. A front now closes the idlest as soon as a new connection's descriptor is in the last fifth of its limit.
