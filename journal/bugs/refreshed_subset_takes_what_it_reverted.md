# A branch that took a newer subset got back what it had undone

**Found by** a model that tested [the narrowed notes of missed undos](plain_trunk_refuses_a_job_after_a_subsets_detach.md). 0.5.0 has it too.

**How it showed.** A subset's branch merged a newer subset, reverted a commit that came with it, and merged the source. That commit's values came for the rows left out. So they did if a branch of the newer subset made the revert, or after a `detach` without ids.

**Cause.** A revert left a note only if its commit was older than the branch's own subset. The note went only to subsets of the very same commit. A detach noted only what the source had when the branch's own subset was made.

**Fix.** It is enough that the branch descends from the reverted commit. The note goes to any subset of the same branch.

A merge into a subset's branch notes the source of the newest subset that it brings (`writing/newer_subsets.py`), and a detach covers that too, with the keys that only its other rows have. Subsets of unrelated branches are not noted, so a branch that collects those gains no refusal.

**Cost.** One more note for each branch that its subsets come from, and one for each detach that follows a newer subset. A merge from elsewhere that brings the key looks up each of the latter. A subset that 0.5.0 merged left no note.

**Tests.** `test_an_undo_of_what_came_with_a_newer_subset_refuses_the_rest` and `test_a_detach_covers_the_newest_subset_and_no_later_value`, in `tests/behaviour/test_undoing_on_a_subset.py`.
