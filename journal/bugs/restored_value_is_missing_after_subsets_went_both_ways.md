# A restored value can be missing after subsets went both ways (open)

**Found by** seed 105 of the search in `tests/client/admin/two_stores.py`, with two subsets at first.

**It shows** when the lab detaches a value, sends a subset, restores the value and merges pins from the laptop. Its next whole pin merges into a laptop's branch that has the subset, and the value stays detached. One store restores it.

**Cause.** Not traced, and no fix was tried. It was there before [the fix for older pins](older_subset_sent_second_never_gets_its_detach.md), under which that history met a refusal instead.

**Test.** The expected failure `test_a_restored_value_arrives_after_subsets_went_both_ways` in `tests/client/admin/test_copy_keeps_pasts.py`.
