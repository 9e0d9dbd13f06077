# A nested subset is refused for a value that a revert had reached (open)

**Found by** a model that reviewed [the witness](../stricter-witness-on-subsets.md), which had been taught to allow it. No release has it.

**How it shows.** A revert on a subset's branch restores some detached values, and misses others. A subset of that branch leaves out a restored one. Its branch refuses the first source for that value too, though the revert did not miss it. The manual lists no such refusal, so it breaks law 8. Merging the branch that made the revert first avoids it.

**Cause.** The note names the reverted commit, and not the rows that the revert reached. A merge takes every cell that its target lacks for missed.

**Not fixed.** No fix was tried. Without the refusal, the row would come without the value that the revert restored, which is worse.

**Test.** The expected failure `test_a_revert_that_reached_a_row_refuses_nothing_once_a_subset_leaves_that_out`, in `tests/behaviour/test_undoing_across_subsets.py`.
