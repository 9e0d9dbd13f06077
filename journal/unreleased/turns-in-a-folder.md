# A folder's processes take turns at a branch

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

**Problem.** A folder had become [8% slower than 0.6.0's](what-lists-gained-and-left.md), and its CPU for a cycle grew with its processes. Counting calls showed why.

| for each cycle | 3 processes | 8 |
| --- | --- | --- |
| Swaps of the trunk that won, and lost. Each builds and syncs a pack. | 0.41, 0.28 | 0.69, 1.78 |
| Appends to the log | 0.49, 0.44 | 0.80, 1.45 |
| Stamps | 0.62, 0.47 | 0.91, 1.27 |
| Reads of others' segments, for the index | 3.1 | 10.9 |

With three processes the writing lock was held three quarters of the time: 2.5 ms a transaction, against 1.55 for a lone writer. Its holder must get the interpreter lock back four times.

## Options

`hedgerow bench --seconds 3 --rows 200000`, with 48 workers in 4 processes or 96 in 12, on 32 cores that ran nothing else. The final rows were not scanned. **One run each,** so a tenth is noise. `experiments/shares_and_folders.patch` has the switches.

| cycles a second | 4 processes | 12 |
| --- | --- | --- |
| Before | 140 | 138 |
| No stamps, only to learn their cost | 158 | 154 |
| A: verdicts are read after the lock is let go. With C: writers share their claims through a file. | 156 | 159 |
| T: a process that has lately met a rival waits its turn at that branch | 147 | 162 |
| All those, and S: a rival's later stamp does for one that was overtaken | 150 | 237 |
| The same on uvloop | 154 | 230 |

Alone, with six processes on three cores, no rate could be told from the noise. T saved 17% of the transactions and S 3%. C saved no clear CPU, and takes up to 64 MB of disk. So we chose A, T and S.

A turn only saves work: every swap keeps its guards. Nobody waits over 0.1 s for one holder, or 0.5 s in all. A process with no rival takes none.

## Against 0.6.0

The same method, in turn, each with its own driver.

| | 0.6.0 | now |
| --- | --- | --- |
| 4 processes: cycles a second | 161, 146 | 172, 151 |
| 12 processes: cycles a second | 149, 149, 167 | 222, 215, 215 |
| merge p99, ms | 833, 1,408, 994 | 346, 487, 363 |
| CPU a cycle, ms | 46, 47, 45 | 37, 36, 38 |

Appends and stamps still race. Turns for those were not built: they are short, and each would add a wait for all the other processes. Every process also still indexes all that the others write.
