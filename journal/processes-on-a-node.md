# One data process on a node, or one for each role

**Problem.** Much of a cycle's CPU is processes waking each other. A prototype with one process on a node took 5 to 9 ms a cycle,
and we guessed that 11 ms of the difference came from its shape.

Commit `c3dbbc5` lets any role serve the objects in place of `blobs` (`BLOBS_IN`), and sets the number of fronts (`FRONTS`).
We did not build one process that also holds the index and the journal.

Three nodes on one busy machine, 3 million rows, `hedgerow bench --saturate 64 --processes 2`. Three rounds in turn, of 6 s.
The figure is the CPU of the fronts, `blobs` and the index, in ms a cycle. The rate was 220 to 370 a second in all.

| fronts on a node | objects served by | ms a cycle |
| --- | --- | --- |
| **4** | **`blobs`** | 16.1, 16.8, 18.7 |
| 4 | the fronts | 16.6, 17.9, 17.0 |
| 2 | `blobs` | 16.1, 15.8, 16.2 |
| 2 | the index | 14.4, 14.9, 13.7 |
| 1 | `blobs` | 13.8, 14.8, 14.5 |
| 1 | the front | 13.6, 13.1, 15.0 |

Beside the index looked best, so it was tried nearer the peak, with two fronts, 96 workers and 4 client processes.

| objects served by | cycles a second | all roles, ms a cycle | merge p50 and p99, ms |
| --- | --- | --- | --- |
| **`blobs`** | 544, 520 | 17.8, 19.7 | 29 and 91; 25 and 110 |
| the index | 408, 363 | 21.1, 21.0 | 47 and 133; 40 and 132 |

**Chosen: a process for each role, and a front for each core.**

- Beside the index, every put waits behind probes, and both share one core. It saves a tenth at a moderate load and loses a quarter of the peak.
- In the fronts, puts are divided among more processes, so they share fewer writes.
- One front saves about 2.5 ms, but holds a node's writes and scans to one core. Two in place of four save under 1.
- Beside the journal, in two earlier runs, nothing was saved.

**The guess was wrong.** The best shape saves 3 ms, not 11. Most of the prototype's lead must be the work that it leaves out.
