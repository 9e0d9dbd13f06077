# Plain cycles

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

**Problem.** [Lists](requests-as-lists.md) left a front with a flat profile, and about 50,000 bytecodes for a clean cycle of 100 rows. The aim was 25,000, with no rule stated twice.

**The aim is missed.** An import's cycle went from 55,600 bytecodes to 51,800 alone, and from 34,700 to 31,000 in lists of eight. The later move of its pack adds about 2,200.

## The meter

`experiments/count_bytecodes.py` traces a real front of three local nodes. Its totals repeat within 0.5%.
We also timed each function under the trace. That showed nothing: on a busy machine each event cost more than the code between two.

**A short benchmark misses a layer.** Once a cluster has archived its first op records, within minutes, every operation also asks the index for its op id.

| bytecodes a cycle, before these changes, with any moves of packs | alone | in lists of eight |
| --- | --- | --- |
| A new cluster | 44,100 | 34,500 |
| One with an archive | 55,400 | 37,000 |

## What each change gains

These are bytecodes of an import's cycle, in the functions that it touches.

| change | gain |
| --- | --- |
| Column names are checked and spelled once, and light columns have no former digest | 570 |
| The checksums of slots need no loop in Python. The calls remain, so this gains less time than it seems to. | 860 |
| A version remembers its bases, and sees at once that no type is new | 820 |
| A draft enters no step that has nothing to do | 610 |
| A queue with nothing to launch is not woken, and a write stages no merge records | 560 |
| A request, a gate and a layout are asked nothing twice | About 750 |
| The look in the archive makes no Arrow array | Not measured: it was time in Arrow |

**Taken back.** A write's look in the archive waited for its question about rivals, and shared that call, which saved 1,800 alone.
But probes then got calls of their own, so as not to wait for the newest writes, and the gain was gone.

## Left out

`experiments/fewer_tasks_and_probes.patch` has three more changes, with their figures. With those above, they took a saturated front from 4.3 ms a cycle to 4.0. A review took only one line, by which an empty answer makes no arrays.

| change | why it is left out |
| --- | --- |
| A private branch's write lands in its own task | It saves 1.5% of the bytecodes. But a cancelled request would cancel a landing that others may wait behind, and two writes of one turn would no longer share a batch. We did not time it. |
| Holders are ranked only if the first is slow, and waits do without `asyncio.wait` | It is right. But side by side, with 100 rows and an archive, fronts took 5.25 ms for 5.21. |
| The archive is skipped for op ids that the client drew | A client that lies could apply an op id twice. |
