# A revert misses what a subset left out, on branches that come from no subset (open)

**Found by** a model that fixed [the notes of missed undos](plain_trunk_refuses_a_job_after_a_subsets_detach.md). 0.5.0 has it too.

**How it shows.** A subset's branch reverts a commit from before the subset. That is merged into the subset's source, or into a trunk that then merges the source. Both have the revert, and show what the commit brought to the rows left out, against law 6. So does a trunk that merged the subset, made the revert itself and then merged the source.

**Cause.** A branch can store no removal for a row that it lacks. Only branches of that source's subsets keep a note in its place.

**Tried.** Handing the note to every branch that lacked those rows. Trunks then refused jobs in one order of merging only, and the source still kept the values. A fix would have to repeat the revert wherever it meets the rest of its commit, in either order.
Two refusals were weighed and not built. Refusing the revert would stop programs that 0.5.0 ran, and refusing its merge into the source would make a subset's branch and its source conflict as they merge up and down.

**Test.** The expected failure `test_a_branch_that_has_the_revert_shows_nothing_of_its_commit`, in `tests/behaviour/test_undoing_on_a_subset.py`.
