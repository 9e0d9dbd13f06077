# Merging a subset's source brought back what the branch had reverted

**Found by** a model that tested the refusal of restores on a subset's branch.

**How it showed.** The branch reverted an attach from before the subset, or detached the key. It then merged the subset's source. The rows that came had the undone values, against law 6. The rows of a reverted import came too, and a reverted detach stayed in force for them. 0.5.0 has all that.

**Cause.** A branch can store no removal for a row that it lacks, so the undo passed over it.

**Fix.** Such an undo leaves a note in the commit (`writing/missed.py`). A later merge is a `Conflict` if it would bring a cell just as the undo would have found it. Undoing it on a fork of the source, `prefer="source"` or reverting the undo ends that.

**Rejected.** Storing the removals would take values from held-out rows when the branch is merged back. Refusing the undo would stop `detach` on nearly every branch of a subset.

**Cost.** While a note stands, a merge into that branch reads where the values of the undone keys come from, and looks up those that the undo may have missed. An undo by 0.5.0 left no note, and refuses nothing.

**Open** on [branches that come from no subset](revert_on_a_subset_misses_rows_of_other_branches.md), and [after a copy](copy_drops_the_refusal_of_a_missed_undo.md).

**Test.** `tests/behaviour/test_undoing_on_a_subset.py`.
