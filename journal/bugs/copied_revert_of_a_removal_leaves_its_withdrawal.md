# The copied revert of a `remove` leaves its withdrawal

**Found by** a model that tested undoing.

**It showed** after remove, revert and the revert of the import, with a copy after each. The sender could import the id again, and the receiver was refused.

**Cause.** A copy carried the revert as a restore, after which any removal withdraws the id again.

**Fix.** Where the sender had an id withdrawn in a shared pin, and has reverted all its withdrawals, the copy takes back those that [copies made](copied_removal_takes_a_later_restore.md). The receiver's own stay, and so do those that 0.7.0 copied. A first draft did not ask whether the sender ever had the withdrawal, and so let a third store end it.

**Test.** `tests/client/admin/test_copy_of_an_undone_removal.py`.
