# An older pin that was sent second never got its removals

**Found by** a model that tested the changes to `copy`, with two subsets. Whole pins had it too, and so had two forks of which the first went whole.

**It showed** on a branch from the older pin. No later pin brought the removals and detaches that lie between the two.

**Cause.** Later pins build on the newer one, which went whole and without a past. No pin can be given a past afterwards.

**Tried, and undone.** The commits since the older pin were repeated on its copy, and merged into the next pin. But the newer pin's copy stands for that work already, so it was there twice.
Work on the newer pin [conflicted](older_pin_sent_late_makes_the_next_conflict.md) or [was lost](older_pin_sent_late_drops_the_laptops_correction.md), even if nobody used the older one.

**Fix.** `lost_pasts.py` refuses a pin before any write, if it has what a pin that was sent had removed or replaced, and that one's copy does not record it.
A pin that would go whole is also refused if it has removed or replaced what such a pin has. This covers a withdrawn sample that an older fork would bring.

**Cost.** Such a pin must go to a new store, even to be read. A copy that builds on nothing reads the logs of the pin and of those that were sent. Others read a few commits for each of those.

**Tests.** `test_an_older_pin_is_refused_if_the_newer_ones_copy_lacks_the_corrections_between` and the two after it, in `tests/client/admin/test_copy_finds_twins.py`.
