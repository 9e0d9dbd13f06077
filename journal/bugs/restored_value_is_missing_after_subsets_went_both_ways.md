# A restored value is missing after subsets went both ways (open)

**Found by** seed 105 of the search in `tests/client/admin/two_stores.py`, with two subsets at first.

**It shows** when the lab detaches a value, sends a subset, restores the value and merges pins from the laptop. Its next whole pin merges into a laptop's branch that has the subset, and the value stays detached.

**Cause.** The lab's commits are repeated on a twin that stands in for their base, and that one is a subset without the sample. The merge that brings the sample carries only its net difference, which is none.

**Tried.** A refusal was [undone](refusals_of_copies_stopped_ordinary_work.md). The command ends with status 1 instead, and names the sample.

**Test.** The expected failure `test_a_restored_value_arrives_after_subsets_went_both_ways` in `tests/client/admin/test_copy_keeps_pasts.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
