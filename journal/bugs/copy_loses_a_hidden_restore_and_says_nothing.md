# `copy` lost a hidden restore, and said nothing

**Found by** a model that tested what `copy` reports. 0.5.0 has it too.

**It showed** when a laptop detached or replaced a value and sent that back. The lab merged it, replaced or removed the row, reverted the merge and sent a pin. When the first payload returned, only the lab had the first value.

**Cause.** A later pin repeats commits only for samples with more to tell. The hidden values of a revert were not looked for if the reverted commit lay since the last copy, as its writes would name those samples. But a merge can bring a twin's work, which has no write there.

**Fix.** They are looked for unless the reverted commit is such a write. `left_behind.py` also compares the hidden values of every revert now, in case of another gap.

**Cost.** A few more diffs for each revert since the last copy. The revert of a merge can cost [much more](copy_after_a_small_revert_reads_every_removed_rows_history.md).

**Test.** `test_the_revert_of_copied_work_reaches_a_hidden_value`, in `tests/client/admin/test_copy_reports_that_are_wrong.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Its rules define this outcome, so it is no longer held to one store's.
