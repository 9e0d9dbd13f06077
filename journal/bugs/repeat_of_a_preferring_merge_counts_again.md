# The repeat of a merge with prefer counts again

**Found by** the audit's model, in 1 of 60 seeded histories of reverted withdrawals.

**It showed** as `suppressed=2` for a source that had just been merged with `prefer="into"`. Contents were right.

**Cause.** What the first merge overruled looked afterwards like work that a reverted merge had undone. That revert had kept nothing out before, so no note said that it was counted.

**Fix.** Such a merge leaves the note for each reverted merge that undid anything.

**Test.** Seed 42 of `test_random_histories_of_reverted_withdrawals`, in `tests/faults/test_forks_and_subsets.py`.
