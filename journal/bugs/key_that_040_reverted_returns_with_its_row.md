# A key that 0.4.0 had reverted returned with its row

**Found by** a model that tested stores of 0.4.0 after an upgrade.

**How it showed.** A merge of a row and a wrong transcript was reverted. After the upgrade the row alone was imported again, and had the transcript.

**Cause.** That revert removed only the row, and left its keys hidden.

**Fix.** An import or merge that brings such a row detaches the values that the reverted merge had brought (`engine/notes/old_formats.py`), and counts them as `removed`. It knows the row by a removal that such a revert made and nobody restored.
Removing them all at the upgrade would have changed every branch, and reverting the revert must still bring them back.

**Wrong guess.** That the target's cell alone says so. A fork that had undone the revert then lost the keys in its merge. A source that has had the removal is now left to decide.

**Cost.** On a branch that goes back to format 2, the cell of each returning row is read twice.

**Test.** `test_a_reverted_key_does_not_return_with_its_row` in `tests/format/test_stored_reverts.py`.
