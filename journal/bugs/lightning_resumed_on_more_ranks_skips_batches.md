# Under Lightning, a resume on another number of ranks skipped batches

**Found by** a model that tested the clients.

**How it showed.** After 10 of 30 batches on one rank, a resume on two gave 200 of the epoch's 300 rows, with no error.
Looking further: a checkpoint from an epoch's last step, resumed on fewer ranks, lost part of the *next* epoch.

**Cause.** Lightning restores its own count of steps, and ends the epoch when that reaches `len(loader)`. The count is in the old ranks' steps, and the length in the new ranks'.

**Fix.** Two refusals, in `torch/lightning.py`.
- From an epoch's last step, if the count is below the present length. That is Lightning's own condition for counting on, so it needs no guess, and covers a larger pin or limit too.
- Inside an epoch, if `done` is Lightning's steps, times the batches a step, times a smaller number of ranks. The loader's length shows the batches a step. An epoch that a whole number in `limit_train_batches` ends loses nothing, and is not refused.

`IterableDataset` refuses another layout by itself. Accelerate keeps no such count.

**Left open then.** More ranks inside an epoch, with a wrapper whose length is no whole fraction of the dataset's, such as a chain, or was taken before Lightning asks. The checkpoint names neither its ranks nor its loader, so these look like a resume on the same ranks.
On fewer ranks inside an epoch no batch is lost, but Lightning does not validate that epoch.

**Tried.** Reporting Lightning's count plus the steps that are left [broke resumes on the same ranks](lightning_resume_on_the_same_ranks_skips_rows.md).
Hiding the length would make `estimated_stepping_batches` -1, and a fractional `val_check_interval` an error.

**Cost.** A wrapper that reads only the first half looks like one that pairs batches on half the ranks, and is refused on the same ranks. The error gives the `limit_train_batches` that decides.
It reads private names of Lightning. A version that lacks them gets no refusal.

**Since.** [A callback](../lightning.md) has replaced all this, and nothing here is open. Its tests are `tests/pytorch/test_lightning_*.py`.
