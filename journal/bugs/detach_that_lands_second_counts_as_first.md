# A detach that lands second counts as the first

**Found by** a model that tried the known bug N12, which had been found by reading.

**It showed** as a needless `Conflict`, on a folder, in 3 of 43 races, and in 3 of 40 on 0.7.0. A trunk has a value on a row that was then corrected. A process that detaches it is paused, a job attaches an equal value, and the trunk still shows its own. The detach lands, and the merge says that the value was "written on the other since". With no pause, 150 of 150 merges suppressed it, as did 116 of 116 on a row that was not corrected. Nothing is lost, and `prefer` settles it.

**Cause.** A write makes a removal take a later time only if the index shows that removal as its rival. The values of a corrected row lie at another address, so it does not. See [the design](../times-follow-landings.md).

**Fix.** None. Every attach to an id that another branch has stored elsewhere would have to make removals take a later time, and overlapping imports make those common.

**Test.** `test_so_does_one_from_a_corrected_row`, an expected failure, and [`scripts/detach_that_lands_second_counts_as_first.py`](scripts/detach_that_lands_second_counts_as_first.py)
