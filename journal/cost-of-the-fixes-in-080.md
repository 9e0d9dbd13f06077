# What the fixes of 0.8.0 cost

0.7.0 (`90759417`) and `5cee2871` ran in turn, three times each, on an otherwise idle virtual machine with 32 EPYC cores. The last sections are of a later commit.

## The main job

`hedgerow bench --nodes 5 --cores 4 --saturate 200 --seconds 8 --rows 1000000 --check-fraction 0.05`. No run had a wrong answer.

| | 0.7.0 | with the fixes |
| --- | --- | --- |
| Cycles a second | 340, 400, 293 | 349, 343, 272 |
| Merge p99, ms | 133, 142, 86 | 118, 167, 80 |
| Servers' CPU, ms a cycle | 37.5, 30.9, 31.7 | 31.3, 32.9, 35.3 |

The medians are level. The runs vary by more than a tenth, so a smaller cost would not show.

## Messages

At 8 cycles a second on three nodes, `test_bench_wire.py` counted 78.4 and 79.7 sends a cycle on 0.7.0, and 80.4 to 81.2 now. Round trips went from 21.8 and 23.9 to between 24.5 and 25.1.
A count by method puts 1.4 sends on [reading the members' clocks](noticing-a-suspension.md), which a fix needs. That explains only a part of the round trips. The other sends are level: 30 are the journal's letters, and 5 are pings.

**So its limits were raised,** from 80 to 85 and from 25 to 27. They were meant to be a tenth above the counts, but 0.7.0 had used that room up, for a reason that nobody has found.
Fewer pings or heartbeats would have kept the old limits, but they decide how soon a failure is noticed.

## Everyday calls on a folder

`python benchmarks/everyday.py`. Medians in ms, 0.7.0 first. Small is 100 rows or 10 clips. Large is 200,000 rows, of which a tenth are replaced or removed, or 2,000 clips of 2 s.

| Python | small | large |
| --- | --- | --- |
| Write | 11, 10 | 93, 85 |
| Attach | 10, 9 | 54, 68 |
| Merge | 7, 8 | 6, 7 |
| Scan | 5, 6 | 9, 10 |
| 100 gets | 156, 153 | 109, 139 |
| Replace | 39, 28 | 297, 462 |
| Remove | 23, 17 | 259, 434 |
| Its revert | 29, 25 | 297, 805 |
| `enrich`, a free `fn` | 57, 51 | 3,237, 3,266 |
| `enrich`, 5 ms a batch | 52, 47 | 4,105, 3,614 |

| command | small | large |
| --- | --- | --- |
| `import` of WAV | 1,239, 1,250 | 2,274, 2,491 |
| of FLAC | 1,195, 1,264 | 2,227, 2,385 |
| of MP3 | 1,201, 1,318 | 1,617, 1,536 |
| `import --link` | 1,210, 1,259 | 1,770, 2,014 |
| `link absorb` | 1,032, 1,065 | 2,384, 2,334 |
| again | 1,038, 1,141 | 1,131, 1,294 |
| `export` | 1,194, 1,463 | 1,697, 1,804 |

A large removal takes 1.7 times as long and its revert 2.7 times, since they now [ask each cell's revisions](undoing-asks-revisions.md). A read asks whether its commit was collected, about 0.3 ms.
The large attach was slower in all three runs, for no known reason. The large replace was in two.
We expected [committing each batch first](no-deposits.md) to slow `enrich`. On a folder it did not.

## The same on three nodes

`everyday.py --nodes 3`, with `3b96e75b`. Medians of three, in ms, 0.7.0 first.

| Python | small | large |
| --- | --- | --- |
| Write | 16, 12 | 136, 117 |
| Attach | 15, 15 | 81, 97 |
| Merge | 15, 11 | 10, 13 |
| Scan | 10, 11 | 29, 29 |
| 100 gets | 352, 444 | 272, 483 |
| Replace | 64, 59 | 577, 506 |
| Remove | 33, 31 | 363, 611 |
| Its revert | 42, 46 | 457, 2,142 |
| `enrich`, a free `fn` | 77, 77 | 3,575, 3,837 |
| `enrich`, 5 ms a batch | 83, 74 | 3,627, 4,810 |

The commands were level, but for a second large `link absorb`: 674 and 1,074. So on a cluster `enrich` does pay for committing first, and a large revert takes 4.7 times as long.

## Cutting recordings

`importing.py 3` in the same runs: 288 rows of 5 s, from eight recordings. Median seconds.

| | whole clips | parts in order | parts shuffled |
| --- | --- | --- | --- |
| MP3 | | | 0.79, 0.94 |
| Vorbis | 0.16, 0.17 | 0.60, 4.36 | 0.60, 1.24 |
| Opus | 0.17, 0.21 | 1.56, 5.22 | 1.55, 5.25 |
| M4A | 0.26, 1.10 | refused, 6.58 | refused, 6.93 |

A decoder's warnings pushed the other lines out of the kept output. Moves, `check`, copies, and reads with a named token were not timed.

## Again, with `40e9a747`

Medians of three in turn, 0.7.0 first. `everyday.py --nodes 3`, in ms:

| | small | large |
| --- | --- | --- |
| Write | 11, 12 | 118, 93 |
| Attach | 14, 17 | 80, 83 |
| Merge | 11, 11 | 12, 11 |
| 100 gets | 374, 449 | 326, 408 |
| Remove | 34, 31 | 273, 537 |
| Its revert | 35, 43 | 358, 1,843 |
| `enrich`, 5 ms a batch | 76, 69 | 3,537, 4,436 |
| `import` of WAV | 1,173, 1,054 | 2,023, 1,735 |
| `link absorb` | 652, 597 | 1,741, 1,811 |
| `export` | 807, 768 | 1,192, 1,264 |

`importing.py 2`, 192 rows, in seconds:

| | whole clips | parts in order | parts shuffled |
| --- | --- | --- | --- |
| WAV | 0.35, 0.34 | 0.37, 0.46 | 0.32, 0.41 |
| FLAC | 0.30, 0.30 | 0.48, 0.58 | 0.43, 0.53 |
| MP3 | 0.11, 0.12 | 0.66, 0.88 | 0.64, 0.75 |
| Vorbis | 0.16, 0.14 | 0.61, 2.88 | 0.45, 0.85 |
| Opus | 0.16, 0.16 | 1.25, 5.09 | 1.24, 3.69 |

The main job, for 25 s on five nodes, had no wrong answer. It made 290, 355 and 199 cycles a second on 0.7.0, and 379, 116 and 132 now. That settles nothing: in the last three runs the host kept the cores waiting, for 227 to 617 s in all, against 14 s in each of the first two.

## With the second sync, `5ba34ddc`

Each member now [syncs a note after each batch](marks-for-pins.md#in-a-cluster). The main job as above, but for 25 s, four times in turn. No run had a wrong answer.

| | 0.7.0 | with the fixes |
| --- | --- | --- |
| Cycles a second | 262, 369, 313, 326 | 230, 342, 400, 326 |
| Merge p99, ms | 116, 130, 93, 75 | 178, 75, 139, 91 |
| Servers' CPU, ms a cycle | 39.8, 33.0, 31.7, 29.3 | 40.4, 29.6, 32.2, 31.1 |

The medians are 319 and 334, which is level. The host kept the cores waiting in the first pair, for 81 and 168 s in all, and for at most 13 s in the others. A disk with slower syncs would pay more.

`everyday.py --nodes 3`, with `df6c081f`. Medians of three in turn, in ms, 0.7.0 first.

| | small | large |
| --- | --- | --- |
| Write | 11, 12 | 104, 96 |
| Attach | 13, 14 | 89, 85 |
| Merge | 9, 10 | 12, 11 |
| 100 gets | 353, 416 | 315, 438 |
| Remove | 29, 28 | 341, 522 |
| Its revert | 36, 36 | 363, 989 |
| `enrich`, 5 ms a batch | 69, 67 | 3,557, 4,578 |
| `import` of WAV | 865, 781 | 2,048, 1,720 |
| of MP3 | 886, 753 | 1,067, 1,442 |
| `link absorb` | 664, 564 | 1,614, 1,976 |
| `export` | 809, 725 | 1,020, 1,328 |

A lone write or merge takes about 1 ms more.
