# The advice for a missed undo failed, or wiped values

**Found by** a model that tested [the narrowed notes of missed undos](plain_trunk_refuses_a_job_after_a_subsets_detach.md). No release had it.

**How it showed.** A branch that had got the rows by another merge lacked no id to detach. After a correction was merged back, the revert conflicted on a fork of the source, and a detach in its place emptied cells that the revert would have restored.

**Cause.** The advice was tested only with a detach, and only for a commit that replaced nothing.

**Fix.** A revert is repeated on a branch of the reverted commit itself, where nothing has changed since. A detach is repeated for the conflict's cells.

**Test.** `test_the_advice_works_and_keeps_the_good_values`, in `tests/behaviour/test_undoing_on_a_subset.py`. It replaces the test of the old advice.
