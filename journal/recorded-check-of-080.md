# The recorded check of 0.8.0

A model that had written none of the code recorded what clients sent and got while real nodes failed, and judged that against a model of the promises.
No confirmed write was lost, and no answer was wrong. Each run's judge also caught all the wrong records that were planted for it: 14 in the first on three nodes, and 19 in the others.

| commit | nodes | stress on | faults and changes | records | verdict |
| --- | --- | --- | --- | --- | --- |
| `cdaf0153` | A folder, two runs | Three programs at once | 54 | 9,776 | Pass |
| `2f8786c4` | A folder | 53,000 refs, some of them parked | 41 | 8,996 | Pass |
| `cdaf0153` | 3 to 5 | Replacements | 14 | 11,599 | Pass |
| `cdaf0153` | 1 to 4 | Growth from one | 15 | 10,206 | Pass |
| `cdaf0153` | 3 to 4 | 53,000 refs | 28 | 14,736 | Pass |
| `cdaf0153` | 4 to 6 | Faults of 40 s, with machines called dead after 18 | 8 | 18,225 | Pass |
| `cdaf0153` | 5 to 7 | Power cuts in moves | 16 | 10,813 | Pass |
| `2f8786c4` | 3 to 7 | Clocks, damage and founders | 20 | 21,833 | Pass |
| `cdaf0153` | 3, then 9 to 11 | All three founders put back | 15 | 9,231 | Pass |
| `9683d750` | 15 | Up to seven failed at once | 8 | 6,272 | Pass |
| `a12b48a0` | 3 to 5 | A mock of a bucket | 8 | 1,674 | Pass |
| `a12b48a0` | 3 to 5 | Faults during recovery, and on every disk | 13 | 8,630 | Fail, by the checker's error |
| `a12b48a0` | 3 to 5 | The same, with that mended | 13 | 12,581 | Pass |

The failed run expected 20 digits to name one commit. Its record shows two that landed together and share them, so the refusal was right. The checker now adds the position, as `log --oneline` does.

A record is a call with its answer. Each write in a story of the merge laws makes two, which adds about 5%.

**Faults.** Nodes and single roles were killed and paused. Links were cut, also one way or by port, and packets dropped or reset. Disks hung, filled, failed, lost unsynced writes, or came back old, empty or damaged. Every index was deleted.
Most faults hit up to a largest minority, often while a machine was added, retired or replaced. Power cuts, pauses and disks that hung, filled or failed also hit all.

**Judged,** many only in part:

- Durability, the order of refs, replays, saved refusals, abandoned writes, pins, and `gc` and `check` beside load.
- Merges and their counts, `prefer`, reverts, withdrawals, subsets, diffs, histories, questions about a time, and enrichment.
- Look-ups among up to 400,000 rows, and slow scans across faults.
- Tokens, their expiry and revocation, protection, backups as one instant, and `spare_failures` as an upper bound.

**Not judged:**

- Timings, rates and costs. Six cores ran everything, and were mostly saturated. The longest gap in writes was 29 s, after a power cut of all.
- How soon garbage goes, declared zones, suspended machines, shared file systems and reordered sectors.
- Restores, upgrades, salvages, copies, links, imports of corpora, and training.
- Founders that hear only each other, and `log(id=)`. Both are known issues.

Reading the code found [one bug](bugs/gc_fails_on_a_cluster_whose_disk_another_program_filled.md), and left [some leads](leads-080-recorded-check.md).

## Again, after later fixes

Another model that had written none of the code repeated it, in shorter runs. No write was lost, no answer was wrong, and each judge caught all 19 planted records.

| commit | nodes | stress on | faults and changes | records | verdict |
| --- | --- | --- | --- | --- | --- |
| `40e9a747` | 1 to 5 | Replacements, power cuts and old disks | 24 | 14,492 | Pass |
| `0e1f67e9` | A folder | Three programs at once | 32 | 7,594 | Pass |
| `0e1f67e9` | 3, then 5 to 7 | Founders put back, clocks and old disks | 13 | 9,984 | Pass |
| `023033b8` | A folder | Three programs at once | 20 | 3,997 | Pass |
| `023033b8` | 3, then 9 to 11 | Power cuts of all, with old disks or all three founders put back | 9 | 4,785 | Pass |
| `b3cf7d9f` | 3 to 5 | Replacements, and a power cut in a move | 6 | 3,074 | Pass |
| `b3cf7d9f` | 15 to 16 | Seven founders put back in a move | 2 | 2,165 | Pass |

The counts include turns in which no node could be spared for a fault: five in the first run, and two in the sixth.
The last two runs shared six cores. The 16 nodes took 197 s of the 200 allowed to become whole, which left no time for a power cut.
