# Merges that bring a detach land one at a time (a cost that stays)

**Found by** a model that tested the fix of [a detach that came by a merge](merged_detach_lets_results_in_hand_land.md).

**It showed** with 300 jobs of 100 rows each, merged 96 at a time into one trunk, on one node with four cores. Nothing is lost, and no answer is wrong.

| Jobs | Merges a second | Longest merge |
|---|---|---|
| Each detached one value, before that fix | 520 | 0.4 s |
| Each detached one value, after it | 59 to 69 | about 2 s |
| None detached | 1,290 | |

In one run, plain merges after those ran at 1,040 a second, against 1,580. The notes, which are kept for good, may be why. That was not checked.

**Cause.** The note of a detach lies in `Version.notes`. A change there raises the count of removals, which every plan rests on, and spoils every reservation. So all merges in flight plan again, though only the results of `enrich` need to.

**Not changed.** That count is also how a result learns that a detach came, both when it is planned and when it lands. Sparing the merges takes a count and a premise of their own, in the format, the queue and the reservations. A mistake there would let detached values back in, so the cost stays.

**Test.** None measures it.
