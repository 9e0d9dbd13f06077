# The plain path

**Problem.** A clean cycle of 100 rows ran 49,500 bytecodes in a front, of which the engine's own steps took 20,000: op ids, leases, the draft, the queue of a private branch, commits and trees.
None of that depends on the rows. [Small tweaks](unreleased/plain-cycles.md) had gained 7%. A prototype with a second path for all four calls had cut a front's Python by 40%, but stated the rules of guards twice.

**The meter.** `experiments/count_bytecodes.py` traces a real front of three nodes. It repeats within 0.5% on a busy machine, where times differ by a third. The engine's share is all under `registry.serve` and the queue, less the intake, the encoding, the put, the index and the calls to the leader.

**The floor** is what any path must do: four hashes of requests and four of barred keys, one pack, four op records and their guards. We estimate 4,500 bytecodes.

## The choice

| option | the engine's bytecodes a cycle | |
| --- | --- | --- |
| As it was | 20,000 | |
| A lane for all four calls | About 4,600, estimated | It needs its own memory of branches, and a second copy of guessing, barring and the rule for deletes. A folder gains nothing. |
| **A lean general path, and a plain path for the write alone** | **10,000** | Chosen. The lane would save another 0.2 ms of a small cycle. |
| Each stage as a function over a list | Under 1% fewer, by [an earlier trial](unreleased/requests-as-lists.md#the-shape) | Calls already travel as lists. |

Branch, merge and delete had little to skip. Their cost was wrapping, which every operation pays, so that was made cheap for all. Only the write had machinery that it did not use: a draft for rulings that never come, and a queue with nobody in it.

## Each change's gain

Bytecodes of an import's cycle, in lists of eight, in the functions that each change touches.

| change | before | after |
| --- | --- | --- |
| **A fork's first write needs no draft.** Its plan is one state, and the head cannot know its segment, so it reads no leaf. | 4,100 | 1,450 |
| **It needs no queue,** with its two tasks and three events. It calls the queue's own functions for the commit, the pack and the guards. | 4,800 | 1,050 |
| One timer watches all operations. Each had a timer, a timeout and a random key. | 3,200 | 2,200 |
| A fork reads only its source, and guesses that its name and op id are free. So all forks of a round read the same keys, where each had five of its own. | 1,100 | 450 |
| The caches' order of use is kept in C. Versions and decoded refs are remembered, and a pack of one commit is not decoded again. | Not apart: the other rows include it | |
| A request's hash needs no loop in Python | 730 | 360 |

The trunk's queue shares the leaner `Version` and `batch`. An attach finds its rows in one native pass.

## The states of an attach's rows

An attach needs the state of each row's segment. A busy trunk's root is new at every batch, so each leaf took its own way down the tree, and NumPy copied or sorted by leaf. Now one native pass takes them from the leaves where they lie, and the way down is shared by 64 leaves.
For 10,000 scattered rows on a new root, in µs of CPU, twice each in turn:

| segments in the log | before | after |
| --- | --- | --- |
| 12,000 | 216, 146 | **296, 256** |
| 80,000 | 437, 253 | **507, 482** |
| 1 million, or seven minutes at the peak | 5,146, 3,137 | 1,350, 1,121 |
| 10 million | 27,641, 27,684 | 11,789, 5,690 |

A young store pays about 0.1 ms for the two passes, the first of which finds the leaves. We kept one way for all sizes.

Rows that were ever imported twice have twins, and one such row sent all of an attach's matches through the general way of spreading them: 4% of a front on 13 nodes. Now only live twins count, and one for a holder takes a shift of its addresses.
With 29 twins among 3,000 segments, finding 10,000 rows takes 157 and 68 µs for 532 and 284 if none is live, and 334 and 155 for 1,284 and 783 if ten are.

## What the plain path takes

A fork's first write, of one segment, with columns that the branch has in just those types. It hands over to the general path before it stores anything, or with its segment if that has rivals or the swap fails. That costs one failed swap at most.
Only a first write lands outside the queue. So it happens once for a line, and can starve nobody who holds a reservation there.

`tests/simulation/test_plain_path.py` runs one script with the path and without. Before any of a write's puts and transactions, it loses the request or its reply, lands a rival, removes a row, closes the epoch, or replays the op id elsewhere. Or it writes to, seals, protects or deletes the branch. After each request, keys, values, revisions and objects must be equal.

## Together, and what is left

With the other work of its time, a front's whole cycle of 100 rows went from 49,500 bytecodes to 29,000 in lists of eight, and from 51,800 to 38,000 alone. Once op ids are archived, it takes 31,600 and 50,200, in one run on a very busy machine.
A lone cycle in a folder took 24.4, 22.7 and 23.2 ms, in turn with 32.1, 30.9 and 26.9, on a busy machine. Most of that is hand-offs among threads.

Commit `7b603ebb` against its parent, in turn on 32 cores: `hedgerow bench --lean --nodes 5 --cores 4`, 10 s. The native cache was in both, and the states and twins in neither. The host took some processors' time, most in the runs marked †.

| | before | after |
| --- | --- | --- |
| 100 rows, 600 workers: fronts, ms a cycle | 3.8, 3.9, 4.4† | 4.1†, 3.2, 2.9 |
| All roles | 5.8, 5.7, 6.2† | 6.2†, 4.8, 4.4 |
| 10,000 rows, 500 workers: fronts | 11.2, 9.6, 10.6† | 8.5†, 9.1, 8.9 |
| All roles | 26.9, 19.1, 21.1† | 18.1†, 18.8, 18.6 |

So a front gains about 0.7 to 1 ms. **The aim of 2.5 ms for all of a small cycle is missed.**

- **No trip was saved.** A cycle still makes six to the leader. A fork must read a head of after its arrival, a segment must be in the log before it asks for rivals, and each of the four answers needs its record.
- **Each write's pack is still an object,** so packs are half of all objects. Archiving them like op records would make history depend on the index, and change `check`, backups and the collector. One pack for a round of forks would let one job keep another's deleted data.
- Under an overload, a merge that comes over 2 s after its write loses its guess and asks the index twice for lost segments. So it costs most just when there is least to spare.

## Wrong guesses

- **Sharing one read among the forks of a turn,** through a batcher. Under a beat a read waits for its round, and forks that came meanwhile waited for the next. A branch took 1.8 times as long as a delete, against 1.4 now. Lists already send equal keys once, so each fork now reads for itself.
- The first differential test failed on nine seeds of twelve, and none was the path's fault. Random latencies reordered the collector's calls, leases took revisions, and the simulator's homes repeat a failed landing.

## A write's short cuts, as of 0.9.0

In a cluster, a pack of up to 8 KiB, or a queue's of 64, **rides** in the transaction, and becomes an object later. A front that has just made or changed the branch skips the read, and the swap checks its **guess**. A new branch likewise guesses that its name is free.
A fork's first write, if it has no rivals and no new types, takes the **plain path**, with no draft or queue (`engine/writing/plain.py`).

Once a branch takes a merge, or two writes race, it is **shared**, and its queue makes the pack and the swap.
