# A repeated restore took lost op records for lost objects

**Found by** a model that tested the backups. No release had it.

**How it showed.** A store of which 0.5.0 had [lost op records](lost_op_records_fail_check_for_ever.md) was backed up and restored. Each further run failed with "has since lost objects".

**Cause.** A repeated restore checks its target, and `check` counts such records as missing.

**Fix.** `Checked.unrecorded` says how many of the missing are records, and the restore leaves those out. It costs nothing.

**Test.** The last in `tests/backup/test_restoring_in_place.py`.
