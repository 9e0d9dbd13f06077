# `copy` was refused, or conflicted, after a subset had come back

**Found by** the search in `tests/client/admin/two_stores.py`, once it sent more subsets and merged older pins. No release had this.

**How it showed.** A laptop removed a row, and sent back a subset. The lab merged it, and its next pin was refused for bringing that row back. If the laptop had detached a value outside the subset, the next merge conflicted.

**Cause.** The net difference was taken from the latest twin, which was that subset. All other rows went again as new work, onto a branch that refuses what was removed before its subset.

**Fix.** It is taken from the twin with the most rows. If the pin only merged that one, and it refuses a write, the copy starts again on an empty branch that has merged it.

**Test.** `test_a_row_that_a_returned_subset_had_lost_is_sent_again` in `tests/client/admin/test_copy_of_subsets.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
