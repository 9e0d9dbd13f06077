# After two detaches on a subset, one revert did not end the refusal

**Found by** a model that tested [the notes of missed undos](plain_trunk_refuses_a_job_after_a_subsets_detach.md). No release has it.

**How it showed.** A subset's branch and its fork each detached a key without ids, and were merged. The revert of one restored the values, but the subset's source was refused until both were reverted. Two reverts of one commit did the same.

**Cause.** Each undo leaves its own note, and a revert ended only those of its commit.

**Fix.** If the reverted commit was the first on its branch to miss something, the revert ends every note of the same, as it restores the values whoever else took them. The revert of a commit that only repeated an undo restores nothing, and ends only its own note.

**Test.** `test_the_revert_that_restores_the_values_of_two_undos_ends_the_refusal`, in `tests/behaviour/test_undoing_on_a_subset.py`.
