# `history` gained a correction after a collection

**Found by** a model that compared histories.

**How it showed.** A row was corrected and then removed on one branch, and the removal was reverted on another. `history` there listed only the revert. Once the first branch was deleted and collected, it listed the correction too.

**Cause.** A corrected row's write is listed by its revision, and the revert brings only the row. Only for a collected writer was the row enough.

**Fix.** The row is enough whenever its revision is not in the sample's past. It costs nothing.

**Test.** `test_a_corrected_row_that_a_revert_brought_from_another_branch` in `tests/simulation/test_history_after_a_collection.py`.
