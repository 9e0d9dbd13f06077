# `copy` loses a hidden restore, and says nothing (open)

**Found by** a model that tested what `copy` reports. 0.5.0 has it too.

**How it shows.** A laptop detaches a value and sends that back. The lab merges it, replaces the row's payload, reverts the merge and sends a pin. When the first payload returns, only the lab has the value. The copy reported nothing.

**Cause** (read, not traced). The detach and its revert both lie after the lab's last pin, and the restored value is hidden, so no diff lists it. `left_behind._missed_values` skips a revert whose commit is in the route. No fix was tried.

**Test.** The expected failure `test_a_hidden_restore_of_a_copied_detach_travels_or_is_reported`, in `tests/client/admin/test_copy_reports_that_are_wrong.py`.
