# The final check of 0.7.0

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

**Problem.** This release changed how data is stored, who votes, and the path of every write. A model that wrote none of it listed the promises, recorded clients' requests and replies under faults, and held the records to that list.

**The check is incomplete.** Three runs were made, and were clean. Time ran out before five nodes, nine nodes, an aged store, and a repeat on the last source. From `5c1d217c` to `7c844e4d`, the source changed only in `bench/`.

## The promises, and what checked each

Numbers are those of [the promises](../../docs/reference/promises.md), whose 1 to 6 and 9 hold all that the lab asked for but its scale.

| promise | checked by |
| --- | --- |
| 1. What is acknowledged is in the history, and survives any minority. | [The fault test](../../faults/README.md), its census of the disks, and [the audit](../../audit/README.md) |
| 2. An op id gets its first answer, and is applied once. | Both |
| 3. One value for each sample, producer and key, also after `enrich` | Both |
| 4. Refs are linearizable, and a pin reads the same from any node. | Both |
| 5. A merge is whole, or names its conflict. | Both, by their model |
| 5. Contending merges do not livelock. | Every call was answered, but at 8 to 10 cycles a second only. |
| 6. Garbage goes, and nothing reachable does. | Both, and the census |
| 7, and the eight laws of merging | The model |
| 9. A partition loses no write. | The fault test's cuts |
| A node with an old or empty disk catches up first. One node's fault stops merges for 3 s at most. | The fault test |
| Machines change under load, no other node restarts, and the retired exit. Audio takes about twice its size from five. | `--upheavals`, and the census |
| Diffs, dry runs, `history`, shards, shuffles, resumed scans and stale keys | The fault test |
| Tokens, protection, subsets, commits' times, backups and restores | The audit |

**Nothing here checked these.** Most have [other tests](../../audit/README.md#what-neither-checks) or [benchmarks](../../docs/reference/benchmarks.md).

- Promise 8, that earlier releases' stores open.
- A merge's cost, the lab's scale, and [the paths that only a busy cluster takes](faults-in-a-busy-cluster.md).
- Power cuts, failed syncs and slow disks. The clusters' disks were in memory.
- S3, declared zones, `dead_after_minutes`, `recover`, parked refs, and hosts that share a folder.
- Exports, corpus formats, SQL, PyTorch and the browser.

## Every run

Seeds, rates and lengths were chosen before each run. Runs went side by side, each on cores of its own.

| seed | source | store | cores, seconds, rate | faults | calls | longest gap | result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 53000 | `5c1d217c` | folder, audit | 3, 90, 10 | killed clients | 14,277 | 2.44 s | Clean |
| 53003 | `5c1d217c` | 3 nodes, audit | 4, 150, 8 | 17 | 24,141 | 0.93 s; 12.7 with all restarted | Clean |
| 53115 | `5c1d217c` | 15, upheavals | 9, 150, 8 | 52 | 33,320 | 0.70 s | Clean |

The seed for three nodes drew cuts, damage, mix-ups, a wrong clock, a killed process and a restart of all, but no pause, no kill of one whole node, and no empty or old disk. The fifteen had all of those last, lost seven disks in a move, and had four machines added, four retired and two replaced. Their gaps are not held to the 3 s.

A scratch client also tried what neither load does: linked audio, `link absorb`, killed imports, `import --replace`, `copy` and `snapshot(at=)`. Its 26 checks passed, but it ran only once, on a folder, with no fault but two killed imports. It shared the cores of 53000 for 20 s.

## Are the checkers as strict?

`audit/` has not changed since `90759417`. In `faults/`, spoilt objects are no longer excused from the first census, and contenders now restore rows, so both are stricter. One rule is looser, and rightly: a denial is not final while a twin of the request still runs, [as the manual says](../../docs/guide/retries.md). That op id is now resubmitted and judged.
