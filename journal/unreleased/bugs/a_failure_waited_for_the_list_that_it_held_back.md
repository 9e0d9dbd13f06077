# A failed merge waited for a merge that it held back

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

**What happened.** A home reports a list's failure only after all its other answers. If the merge that failed had a reservation, and that held back another merge of its list, each waited for the other.
The reservation then stood until it ran out, and held back every overlapping merge on that trunk. That is 2 s where the planner has a deputy, and otherwise up to 16 times its planning. No answer was wrong, and no release had it.

**How it was found.** A model that tested the lists asked what else an answer now waits for. The simulator's losses end a whole call, and never one merge of it.

**The fix.** A proposal that fails gives up its reservation. Its caller goes on to another home, where that would be of no use.

**The kind.** Calls that share an answer gain waits that none of them had alone. Look for a circle through each thing that one can hold.
