# `copy` called a row that a subset left out "added and removed"

**Found by** a model that tested what `copy` reports. No release has the report.

**It showed** when a subset was copied, a row that it left out was removed, and a whole pin was copied. The copy reported samples "added and removed since the last copy", though the row was older.

**Cause.** The report took every removed row that the copy lacked as added since.

**Fix.** Rows that the subset's source had get a line of their own. The removal [still stays behind](copy_carries_only_the_net_effect.md), with status 1.

**Test.** `test_a_row_from_before_a_copied_subset_is_not_called_added_since`, in `tests/client/admin/test_copy_reports_that_are_wrong.py`. The removal has an expected failure in `test_copy_differs_from_one_store.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
