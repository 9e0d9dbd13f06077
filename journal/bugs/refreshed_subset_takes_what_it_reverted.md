# A branch that took a newer subset got back what it had undone (open for a detach)

**Found by** a model that tested [the narrowed notes of missed undos](plain_trunk_refuses_a_job_after_a_subsets_detach.md). 0.5.0 has it too.

**How it showed.** A subset's branch merged a newer subset, reverted a commit that came with it, and merged the source. That commit's values came for the rows left out. So they did if a branch of the newer subset made the revert.

**Cause.** A revert left a note only if its commit was older than the branch's own subset. The note went only to subsets of the very same commit.

**Fix.** It is enough that the branch descends from the reverted commit. The note goes to any subset of the same branch.

**Open.** A `detach` without ids notes only what the source had when the branch's own subset was made. The sources of merged subsets are not listed anywhere, so finding them takes a walk of all history. That was not tried.

**Test.** `test_an_undo_of_what_came_with_a_newer_subset_refuses_the_rest`, in `tests/behaviour/test_undoing_on_a_subset.py`. Its detach is an expected failure.
