# A nested subset made later pins conflict

**Found by** a model that tested [the fix for subsets of subsets](later_pin_drops_removals_after_a_subset_of_a_subset.md), which brought it. No release had it.

**It showed** when a laptop got a subset, and then a small subset of that. The next pin conflicted with the laptop's removals of samples that the lab had not touched.

**Cause.** The copy built on the latest subset, and so sent the larger one's other rows again, as new work.

**Fix.** The least nested subset goes first, and among those the latest.

**Test.** `test_a_nested_subset_does_not_take_the_place_of_the_one_around_it` in `tests/client/admin/test_copy_finds_twins.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
