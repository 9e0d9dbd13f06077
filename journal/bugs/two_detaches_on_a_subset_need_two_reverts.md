# After two detaches on a subset, one revert does not end the refusal (open)

**Found by** a model that tested [the notes of missed undos](plain_trunk_refuses_a_job_after_a_subsets_detach.md). No release has it.

**How it shows.** A subset's branch and its fork each detach a key without ids, and are merged. The revert of one restores the values, but the subset's source is refused until both are reverted. Two reverts of one commit do the same.

**Cause.** Each detach leaves its own note, and a revert ends only those of its commit.

**Tried.** A revert ended every note of the same undo. That [let a wrong merge through](revert_of_another_splits_undo_ends_this_splits_refusal.md), and was undone. A fix must know that the revert restored all the rows that the other undo reached.

**Test.** The expected failure `test_the_revert_that_restores_the_values_of_two_undos_ends_the_refusal`, in `tests/behaviour/test_undoing_on_a_subset.py`.
