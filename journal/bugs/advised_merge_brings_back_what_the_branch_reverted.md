# Merging a subset's source brings back what the branch reverted (open)

**Found by** a model that tested the refusal of restores on a subset's branch.

**How it shows.** The branch reverts an attach from before the subset, or detaches the key. It then merges the subset's source. The rows that come have the undone values, against law 6. 0.5.0 has that too.

**Cause.** `_revert_values` in `undo.py` passes over a value whose row the branch lacks, and records nothing. So does a detach.

**Done.** No refusal [advises that merge](reverting_a_job_that_took_the_advice_empties_the_trunk.md) any more.

**Not tried,** for lack of time. The revert would have to record removals for rows that the branch lacks, or the merge would have to refuse.

**Test.** `test_a_value_that_the_branch_reverted_does_not_come_with_the_rest_of_the_source` in `tests/behaviour/test_removals_before_a_subset.py`, an expected failure.
