# A copy drops the refusal of a missed undo (open)

**Found by** a model that tested [the notes of missed undos](advised_merge_brings_back_what_the_branch_reverted.md).

**How it shows.** A subset's branch reverts a commit, or detaches a key without ids. If that work is copied, or the subset came by a copy, a merge of the subset's source brings the undone values of the rows left out. In one store it is a `Conflict`.

**Cause.** `copy` repeats an undo by ids, and sends no note. A copied subset has no source in its store for a note to name.

**Not tried,** for lack of time. A note names commits and segments of one store, so the copy would have to translate it, also for a source that comes later.

**Test.** The expected failure `test_the_refusal_is_copied_with_the_undo`, in `tests/behaviour/test_undoing_on_a_subset.py`.
