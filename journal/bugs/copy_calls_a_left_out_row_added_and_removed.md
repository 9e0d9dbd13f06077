# `copy` calls a row that a subset left out "added and removed" (open)

**Found by** a model that tested what `copy` reports. No release has the report.

**How it shows.** A subset is copied, a row that it left out is removed, and a whole pin is copied. The copy reports samples "added and removed since the last copy", with status 1, though the row is older.

Only the cause is wrong. The removal does stay behind: if a branch of the subset imports that id in the other store, a merge keeps it.

**Cause** (not traced). The report seems to take every removed row that the last copy lacked as added since. No fix was tried.

**Test.** The expected failure `test_a_row_from_before_a_copied_subset_is_not_called_added_since`, in `tests/client/admin/test_copy_reports_that_are_wrong.py`.
