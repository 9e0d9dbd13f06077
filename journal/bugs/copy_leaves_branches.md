# `copy` left a branch for each merged job, and a refused one left a whole copy

**Found by** a model that tested the changes to `copy`. No release had this.

**Cause.** Each line of commits is repeated on a branch, and only a failed attempt deleted those. The last kind of refusal kept a whole copy, to be read. The search against one store took any error of `copy` for a safe refusal.

**Fix.** A finished copy deletes those of its branches that another holds, and a refused one deletes all. Pins cannot be deleted, so those of its subsets stay.
The search now demands that a refusal gives one of the manual's reasons, and leaves all other refs as they were.

**Test.** `test_merged_jobs_leave_no_branches` in `tests/client/admin/test_copy_as_one_store.py`, and `tests/client/admin/two_stores.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
