# Copying back restored rows took long

**Found by** a model that tested the changes to `copy`.

**How it showed.** 1,500 rows that were removed and restored took 16 s to copy back. No release had this.

**Cause.** The copy asked for each row's history, to learn whether the restore was meant.

**Fix.** The diffs that it repeats already show the removal, and the same copy takes 1 s. Their removed and changed cells are held in memory. A restore of what was removed before the twin still costs a request.

**Test.** `test_restored_rows_are_not_asked_about_one_by_one` in `tests/client/admin/test_copy_loses_nothing.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
