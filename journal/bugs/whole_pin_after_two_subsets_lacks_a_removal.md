# A whole pin that was copied after two subsets did not carry a removal

**Found by** a model that tested [the fix for a second subset](second_subset_is_copied_without_its_corrections.md).

**How it showed.** A subset was copied, a sample removed, the same filter copied again, and then the whole branch. Merged in turn, they remove the sample in the lab. The laptop kept it, with no word.

**Cause.** The copy builds on the latest subset, and the removal lies before that.

**Fix.** The row counts as one that only the first subset brought, so its commits are [repeated on that](second_subset_is_copied_without_its_corrections.md).

**Test.** `test_a_whole_pin_brings_a_removal_made_between_two_subsets` in `tests/client/admin/test_copy_of_subsets.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
