# Under Lightning, a resume on another number of ranks skipped batches

**Found by** a model that tested the clients.

**How it showed.** After 10 of 30 batches on one rank, a resume on two gave 200 of the epoch's 300 rows, with no error.
Looking further: a checkpoint from an epoch's last step, resumed on fewer ranks, lost part of the *next* epoch.

**Cause.** Lightning restores its own count of steps, and ends the epoch when that reaches `len(loader)`. The count was in the old ranks' steps, and the length in the new ranks'.

**Fix.** `torch/lightning.py`: when Lightning's loop asks for the length as it resumes, it gets its own count plus the steps that are left.
On the same ranks that is the usual length. If the loader is not reloaded each epoch, that length would stay, so a resume that would lose rows is refused.
Accelerate keeps no such count, and `Batches` refuses a prepared loader on several ranks.

**Rejected.** Hiding the length: `estimated_stepping_batches` would be -1, and a fractional `val_check_interval` an error.

**Cost.** It reads a private attribute of the `Trainer`, for the checkpoint that is being loaded. `estimated_stepping_batches` multiplies the resumed epoch's length, so it is off after a change of ranks.
A resume inside an epoch with no `seek` is as with any loader: Lightning warns, starts the rows again, and stops at its count.

**Test.** `tests/pytorch/test_lightning_resumes.py`.
