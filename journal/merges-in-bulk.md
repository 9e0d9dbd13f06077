# A large merge copies leaves, and lands as a prepared tree

**Problem.** A merge made a dict entry, an edit and a premise for each segment, first in its front and then in the branch's queue, which ran on the journal's loop.
A branch 500,000 merges behind took 18 s and four elections. And every contested segment was read and probed, at 2 to 7 ms each.
When teams share a tenth of their ids, nearly every segment of the trunk is contested, so 3,200 writes took 8 to 21 s to merge down.

## Landing

| option | result |
| --- | --- |
| Several commits of bounded size | Not built. A merge must be atomic. |
| Send the queue an array for each leaf | Not built. At 3 million it would compress 732 leaves while the branch waits, and put 10 MB in the pack that every fork reads. |
| Swap the root, if the head has not moved | Not built. A busy branch always has. |
| The front stores the tree, and the queue replays on it what the branch did meanwhile (chosen) | The queue's work is that of the traffic during the plan, whatever the plan's size. |

Any plan that names over 4,096 segments goes this way, so a huge revert or detach does too. A subset already stored its own tree, and now shares the code.

## Planning

| option | result |
| --- | --- |
| Take the source's tree whole, if it has seen all of the target | Not built. The target's own copies of shared rows would move, which changes its scan order, and it helps only a team that has just merged up. |
| Probe all the offered segments in large batches | Kept for when the target has more segments of its own than are offered, as on a merge up. |
| Probe only what the target holds and the source does not (chosen otherwise) | The source has one row for an id, so nothing else can meet an offered row. For a small team that is 27 segments, not 3,200. |

A row that the source has seen, with no revision on either side, was found equal when the source saw it. So those that meet are not read either. Small merges gain that too.

**The price is coarse premises.** Without a probe, the merge does not know the rivals of what it takes, and cannot raise their shadows.
We first meant to raise the shadow of every segment that is contested in the source. That would rewrite each leaf with an abandoned job in it, on every merge, for ever.
It counts as a removal instead, so each plan in flight on that branch is made once more. The other way round, the queue asks the source's tree about each segment that landed meanwhile.

## Results

Three local nodes of two cores, on a machine with a load of 25 to 40 on 32 cores. Single runs. The long history has 500,000 segments of 10 rows, written 50 to a commit.

| | before | now | aim |
| --- | --- | --- | --- |
| 100,000 behind | 1 s, in an earlier run | 0.8 s | |
| 500,000 behind | 18 s and 4 elections, in an earlier run | 2.8 s, none; 0.09 s for the next team | 5 s |
| The same into a branch that takes 75 cycles a second, just after a restart | | 5.5 s, first plan; the others' merge p99 went from 20 to 54 ms | 5 s |
| 500,000 and 3 million behind, in a folder (`benchmarks/catch_up.py`) | | 4.0 and 24.6 s; the loop was held 0.1 and 0.23 s at most | 30 s |
| The same at 500,000, after the log grouped its numbers by bisection | | 3.1 s | |
| 3,200 writes of 1,000 rows, a tenth shared, down into the smallest and the largest team | 21.5 and 13.5 s | 0.24 and 0.03 s | 0.5 s |
| The 30 merges up before that | 16.8 s | 7.5 s | |

What is left is reading the log, 6 µs a segment, for the columns that each adds to the counts. A front remembers that, hence the 0.09 s.

## Checks

The models, and the simulator, run again with leaves of four segments and three merges in four made in bulk (`tests/model/in_bulk.py`). They found no fault.

## Left as it is

- A contested segment of *values* is still planned alone, at about 2 ms. Its counts depend on which value stands in each cell. So is a segment of revisions of rows.
- A huge revert or detach no longer holds the queue, but its front still keeps an entry for each segment, and applies them in one step.
