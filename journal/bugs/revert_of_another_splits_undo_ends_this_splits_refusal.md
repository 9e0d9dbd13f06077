# The revert of another split's undo ended this split's refusal

**Found by** a model that tested the fix for [two detaches that need two reverts](two_detaches_on_a_subset_need_two_reverts.md), which caused it. No release has it.

**How it showed.** Two splits of one commit each detached a key, or each reverted its attach. One reverted the other's undo, and kept its own. A merge of the source then brought the undone values of the rows that both had left out.

**Cause.** The revert ended every note of the same undo, though it restored only the rows that its own commit had reached. The witness had been taught the same rule.

**Fix.** That change is undone, in the store and in the witness. To compare the notes' subsets too is not enough: a revert's note has none, and a job that forked before its branch merged more rows has the same subset.

**Cost.** The needless refusal is back.

**Test.** `test_the_revert_of_an_undo_of_other_rows_does_not_end_the_refusal`, in `tests/behaviour/test_undoing_on_a_subset.py`.
