# A detach that comes home after a subset takes later work (open)

**Found by** a model that tested the changes to `copy`, with a search against one store.

**It shows** when a laptop's value reaches the lab in a subset, the lab detaches it and sends that, and a lab's job then writes the same value.
Once the laptop's next whole pin is merged, merging the trunk into the job takes the job's value. One store has a `Conflict`.

**Likely cause.** The whole pin repeats the write and the detach with the date of the copy, which is after the job's write. That was not traced.

**Why it is open.** The history was shortened, and no fix was tried. It may need [writes that carry their dates](preferring_a_copy_brings_back_a_removed_row.md).

**Test.** The expected failure `test_a_detach_that_comes_home_after_a_subset_conflicts_with_later_work` in `tests/client/admin/test_copy_keeps_pasts.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Its rules define this outcome, so it is no longer held to one store's.
