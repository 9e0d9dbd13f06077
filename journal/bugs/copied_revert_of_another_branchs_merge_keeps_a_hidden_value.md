# A copied revert of another branch's merge keeps a hidden value (open)

**Found by** seed 30 of the search in `tests/client/admin/two_stores.py`, with two subsets at first.

**It shows** when a laptop replaces a payload on one subset's branch, merges the lab's next pin into the other's, and reverts that merge on the first.
The lab merges a pin of that, and restores the earlier payload. Its value differs from one store's, and the copy had not said so.

**Why it is open.** The history was shortened to six steps. The cause was not traced, and no fix was tried. It is close to [another missed hidden value](copied_revert_misses_a_value_that_came_hidden.md).

**Test.** The expected failure `test_a_revert_of_another_branchs_merge_leaves_the_same_hidden_values_after_subsets` in `tests/client/admin/test_copy_keeps_pasts.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Its rules define this outcome, so it is no longer held to one store's.
