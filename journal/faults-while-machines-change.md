# Faults while machines change, and a census of fragments

**Problem.** The map, the mover and coding came, and the fault test stayed as it was. Its own payloads had 32 bytes, its nine nodes lay in three zones and so kept copies, no machine ever changed, and only the store's own `check` said whether an object was safe. A model that wrote none of the new code extended it.

## The promises, and what holds the store to each

| promise | demand |
| --- | --- |
| The six that [the fault test](../faults/README.md) had | Unchanged, and now with audio. |
| Any minority may be lost, also in a move, a repair or a collection. | A largest one loses its disks, and the rest give back all the audio. The census tries every minority. |
| Damaged fragments within a minority cost no answer, and are mended. | Objects are left with exactly k sound fragments. |
| `status` counts any shortfall. | A census before the last `check`. |
| Audio takes 2.2 times its size, and garbage does not pile up. | The census, and no orphan after two idle collections. |
| Machines change under load. No other node restarts, and the retired exit. | Within 120 s of the last fault. |
| Merge p99 within 1 s in a change; even disks; dead machines made good; changes in declared zones | **Not checked here.** |

## Choices

- **The census has its own parser,** written from the format. The store's reader and `coverage` would agree with their own mistakes. Only the codec is shared.
- **Upheavals are a mode of their own.** The other faults leave unread damage on one minority, so to take another whole minority would exceed the promise.
- **Nodes are no longer declared zones,** since users' are not by default. `--nodes 9 --zones 3` is the former run of nine.

## Every run

All but 704 and 705 were upheavals. Seeds 701 and 702 were run again after the fixes. Each had four or five cores, mostly shared with another run, at a load average of up to 140. The load lasted 130 to 240 s.

| seed | main | nodes | faults | calls | longest gap | result |
| --- | --- | --- | --- | --- | --- | --- |
| 701 | `2b1d08ba` | 3, 4, 5, 4 | 21 | 31,969 | 18.7 s, all killed | **Failed:** A, B, C and D |
| 702 | `2b1d08ba` | 5, 7, three replaced | 28 | 27,847 | 1.2 s | **Failed:** A and B |
| 703 | `b35d3132`, with A fixed | 3, 9, one replaced, 5 | 32 | 18,284 | 3.3 s | Clean |
| 701 | `38eeb974` | 3, 4, 5, 4 | 14 | 18,397 | 73 s, all killed | **Failed:** E. No violation. |
| 704 | `344fd3a9`, its C one commit older | 5, with the audit | 58 | 26,674 | 2.4 s | Clean |
| 705 | `344fd3a9` | 9 | 37 | 25,124 | 11.2 s: F | Clean |
| 702 | `64f50329` | 5, 7, three replaced after the load | 19 | 28,734 | 1.1 s | Clean |
| 706 | `5045fda2` | 9, 5, 6, with minorities lost | 18 | 16,775 | 2.9 s | Clean |
| 701, on nine cores of its own | `e23ecb23` | from 3, with minorities lost | 31 | 40,409 | 12.6 s | Clean |

From five machines, large objects took 2.01 to 2.06 times their size. No run lost a byte or gave a wrong answer. Fifteen nodes were not run.

- **A.** An idle cluster wrote for ever: [a former bundler](bugs/a_former_bundler_rewrites_a_bundle_for_ever.md). The census first took its objects, caught half written or half deleted, for ones that lacked copies. It now says that the store is writing. Fixed.
- **B.** Two and four orphans outlasted two collections. Garbage that an old disk or a move brings back was found only by lot. That this was their cause is likely, and not proved. Since `38eeb974`, the first collection after a start or a change lists every epoch.
- **C.** Five machines that became four kept k = 2, with f = 1, and not three copies. Fixed.
- **D.** The checker's own error, it seems. It blamed `status` for 34 objects that were a fragment short after it had spoilt fragments, and that the keepers later mended. `check` skips garbage that is being kept, so nothing need have seen such damage. What the 34 were was not confirmed. Objects that the test spoilt are now left out of that one demand, and stay in the last census.
- **E.** After all five nodes were killed, their processes took 53 to 62 s to come up, and ten calls timed out. The election took 0.3 s once the last was up. Another run's final reads had begun on the same cores just then, and the same faults had cost 18.7 s before. So it was probably starvation, which was not proved.
- **F.** Four nodes were hit, among them all three holders of one share of the index. That is [the known trade](index-shares.md).

## After the last fixes

Three runs of 150 s on `13b8fcfd`, side by side, each on cores of its own.

| seed | nodes | faults | calls | result |
| --- | --- | --- | --- | --- |
| 811 | 15, upheavals | 66 | 36,495 | **Failed** |
| 812 | 5, with the audit | 31 | 27,835 | Clean |
| 813 | 5, upheavals | 33 | 30,196 | Clean, with a gap of 27 s during a retirement |

**811 is open.** Every answer was right, but one object was left with three fragments at k = 4. Nine nodes called it `beyond_repair`, so `spare_failures` was still 0 after 120 s, and the collections did not free it.
It is probably a put that was torn, and then lost more fragments with a minority's disks. That it was never acknowledged is not proved: an acknowledged one has eleven, and may lose seven.

## The runs of 0.8.0

All were made by the model that wrote the fixes, on twelve cores that they shared with one another and with tests. The machine's load average was 55 to 230. None lost data, gave a wrong answer or stalled.

| seed | nodes | seconds | `--only` | result |
| --- | --- | --- | --- | --- |
| 811 | 15 | 150 | | Clean: 56 faults, 21,294 calls. The longest gap was 3.6 s. |
| 811 | 15 | 480 | | **Too slow:** a merge p99 of 1.75 s. 89 faults, 81,313 calls. The longest gap was 7.7 s, with five disks lost. |
| 811 | 15 | 100 | `add`, `restart all` | **Too slow:** after each restart a second gap, of 8.3 s and 13.7 s. A gap of 3.2 s with no fault, and a p99 of 2.56 s. |
| 821 | 6, in 3 zones | 70 | the changes, `any harm` | **Too slow:** a p99 of 1.78 s, on four cores. It got to one `add`. |
| 822 | 5 | 70 | `rebuild for the dead`, `change with no fault` | Clean. It got to one rebuild, for two machines, and to no change. |
| 2 | 3, no upheavals | 25 | damage to disks | Clean |

The next two had [the index's earlier saves](bugs/a_restart_reads_every_recent_small_write_again.md). One more was stopped after two minutes, unread, since it had been started on top of three others.

| seed | nodes | seconds | `--only` | result |
| --- | --- | --- | --- | --- |
| 811 | 15 | 480 | | **Too slow:** a p99 of 1.81 s. The longest gap was 3.0 s. 102 faults, 89,140 calls. |
| 811 | 15 | 100 | `add`, `restart all` | **Too slow:** no second gap after one restart, and one of 5.5 s after the other. A gap of 3.4 s with no fault, and a p99 of 3.07 s. |

Neither long run drew a restart, since the draws depend on who leads. Their p99 may be the machine's, as the leaders of the first short run with restarts kept resigning for want of a core.
After a restart most holders now read 20 to 300 writes, and not all. They still take about 3.5 s for 20, which is unexplained. It may be the wait for helpers that are still starting.

**On 26 cores of its own,** `6891ace3` ran 811 for 480 s once more: 144 faults, 119,397 calls, and a p99 of 0.08 s. Nothing was too slow, and no object was short. The longest gap was 14.8 s, at a restart of all nodes, and the next 5.5 s.
It **failed** on one answer, a revert's `Conflict`, for which [the model was at fault](bugs/model_took_two_branches_of_one_name_for_one.md). The run was not repeated.

Three checks are still looser than they could be. A gap near a restart of all nodes has only the clients' timeout. Declared zones, rebuilds and lasting harm in a change must be asked for. A denied revert on a reused name is not sent again.
