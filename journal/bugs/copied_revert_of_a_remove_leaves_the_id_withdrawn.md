# A copied revert of a `remove` leaves the id withdrawn

**Found by** a model that tested undoing.

**It showed** after a `remove`, its revert and the revert of the import, each copied in turn. The sender could import the id again, and the receiver needed `restore=True`.

**Cause.** A copy carries the revert as a restore, which does not put the withdrawal in the past.

**Fix.** None yet. **Open.**

**Test.** `tests/client/admin/test_copy_of_an_undone_removal.py`, an expected failure.
