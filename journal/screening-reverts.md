# A merge looks only at the reverts that can concern it

## The problem

A merge [counts what a reverted merge keeps out](work-left-out.md), refuses a source whose merge was reverted, and renews withdrawals that a revert ended. Each of the three read every revert that the target had and the source lacked. The count then tested each segment in reach against every one of them.

A branch attached one value, its trunk merged and reverted corrections of other rows, and the branch was merged. That took 0.005 s after none, 3.2 s after 100 and 22 s after 400. In a mixed load with 3% reverts, one merge passed its timeout.

## The options

| option | result |
| --- | --- |
| Keep what was found between replans, or in a cache | Not built. A cluster has many fronts, and each would pay once for each revert. |
| Look only at reverts that meet the source's own segments | Not built, since it changes answers. A fork also shows what it inherited. If a team reverts a merge down and merges up, each fork of the trunk shows rows that this keeps out, and its merge must count them. |
| Make the count linear, by asking the index which reverts meet a cell | Kept, for the merges that still look at all. Alone it leaves a merge paying for each revert. |
| **Settle for each revert, when it comes to a branch, which forks it can concern** | Chosen. |

A source is its fork point and its own segments. What a fork inherited can be kept out only if the trunk had it before the merge that is reverted, or by another way than that merge. That is rare, and does not depend on the source. So a revert that can do it gets a note with its *reach*, the least depth of such a fork, and the tree of those notes knows its least reach. For its own segments, a source asks whether the target has revised one of their cells, and whether one is the last segment of a reverted merge's source. If not, only the reverts that reach its fork point are read.

A screen is worth it only if the source lacks more reverts than it has segments, so it counts them first, up to that number. A store of format 5 has no such notes, and a branch notes the depth from which it has kept them. Earlier forks look at all, as before.

## The other steps of a merge

- A source's notes of reverts were compared with the target's twice, to find those that it brings. Hashes scatter, so that read every note of the source once the target had gained a few hundred. One comparison is gone, and the other skips what was stored before the fork.
- A job that had merged its trunk down was asked about every revert that it had got that way. Those are skipped by the depth that it took in.
- Any removal makes the kept plan of a single write stale, and the merge still proposed it first. It no longer does, if the target's head is in memory.
- Detaches and removals of other rows added no reads that grow.

## Wrong guesses

- That a flag would do in the place of a depth. If one value is corrected and reverted again and again, each revert removes what the trunk has had before, so all are flagged.
- That the depth could be found by asking each commit's cells. With 40 such reverts the test took 167 s. The search now goes by the states of the segments that the cell names, and took 6 s.

## Figures

A folder, on three cores of a busy machine. Each undo is of ten other rows. Cells have the ms of a merge of one new value, one new row and one corrected value: the median of nine in the process that made the store, and of three in new processes. The runs with none show how much the machine's load varied.

| since the fork | warm | cold |
| --- | --- | --- |
| Nothing, the quickest and slowest of four runs | 1.3, 1.3, 1.3; 2.7, 2.3, 2.3 | 11, 15, 18; 20, 32, 33 |
| 100 reverted corrections of values, without the screen, one merge each | 2,575, 2,579, 2,695 | 2,967, 2,739, 2,672 |
| 100 reverted corrections of rows, likewise | 605, 590, 527 | 1,075, 1,337, 1,400 |
| 1,000 reverted corrections of values | 3.9, 3.4, 7.1 | 17, 13, 19 |
| 1,000 reverted corrections of rows | 2.8, 2.5, 5.0 | 13, 16, 132 |
| 1,000 reverted imports | 2.5, 2.2, 4.3 | 44, 20, 27 |
| 1,000 reverted removals | 4.6, 4.1, 7.5 | 18, 20, 20 |
| 1,000 merged detaches | 5.0, 4.3, 6.6 | 19, 18, 24 |
| 1,000 removals | 3.7, 2.7, 7.0 | 16, 11, 28 |

The aim was twice the time after none. A new value or row is at about that, and a correction is at three times. That is a step, and no slope: after one removal a merge is planned, where it would have reused its write's plan. To keep that plan, a merge would have to prove again that its rows and types stand, which is a second planner. By the profile that would save 2 ms of a correction and little of the others, so it was not built.
A new process on a folder also reads up to about a thousand segments that the index has yet to store, whatever wrote them. That took 0.3 s in some runs with 300 reverts.

## What still pays for each revert

- A source whose own cells the target has corrected, detached or reverted, or one of whose merges was reverted.
- A source with about four segments of its own for each revert that it lacks, or more. What it merged down counts as its own.
- A fork from after merges that brought withdrawals, or that were made on another trunk, for each of those that is reverted later.

## Checks

`tests/laws/test_cost_of_reverts.py` counts the reads of four merges after nine kinds of undo. It also holds dry runs with the screen equal to those without, in random histories of two trunks. In 120 seeds, 15,102 plans were made both ways, 2,481 of them screened, and counts, refusals, notes and renewals all agreed. With no reach 24 of 30 seeds failed, and 6 without the look at a source's own cells. The two other kinds of reach were not met by chance, and have a test each.
