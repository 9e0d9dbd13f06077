# Under Lightning, a resume on another number of ranks can skip batches (open)

**Found by** a model that tested the clients.

**How it showed.** After 10 of 30 batches on one rank, a resume on two gave 200 of the epoch's 300 rows, with no error.
Looking further: a checkpoint from an epoch's last step, resumed on fewer ranks, loses part of the *next* epoch.

**Cause.** Lightning restores its own count of steps, and ends the epoch when that reaches `len(loader)`. The count is in the old ranks' steps, and the length in the new ranks'.

**Fixed in part.** `Batches` refuses a resume inside an epoch if `done` is Lightning's steps times a smaller number of ranks. It asks only if it is directly the only training loader's dataset, with no `limit_train_batches`.
`IterableDataset` refuses another layout by itself. Accelerate keeps no such count.

**Still open.** More ranks with a wrapped, combined or limited loader, and fewer ranks from an epoch's last step. On fewer ranks inside an epoch no batch is lost, but Lightning does not validate that epoch.
The checkpoint names neither its ranks nor its loader, so these look the same as a resume on the same ranks with another limit or a larger pin.

**Tried.** Reporting Lightning's count plus the steps that are left [broke resumes on the same ranks](lightning_resume_on_the_same_ranks_skips_rows.md).
Hiding the length would make `estimated_stepping_batches` -1, and a fractional `val_check_interval` an error.

**Cost.** It reads private names of Lightning. A version that lacks them gets no refusal.

**Test.** `tests/pytorch/test_lightning_resumes.py`. Its last two tests are expected to fail.
