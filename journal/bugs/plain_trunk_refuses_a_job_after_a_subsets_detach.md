# A trunk that came from no subset refused a job

**Found by** a model that tested [the notes of missed undos](advised_merge_brings_back_what_the_branch_reverted.md). No release had it.

**How it showed.** A subset's branch detached a key and computed it again. A trunk merged that, and then refused the subset's source, though the other order passed. The advice, to undo it on the source, wiped the new values. A detach that was run twice still refused the source after the first was reverted.

**Cause.** The note went to any target that lacked some of the subset's source, and each detach left one.

**Fix.** A note names the subset's source, and goes only to branches that come from a subset of that. A detach that repeats a standing one leaves none. The advice [changed too](advice_for_a_missed_undo_leads_nowhere.md).

**Cost.** [A revert's gap](revert_on_a_subset_misses_rows_of_other_branches.md) is open on such a trunk.

**Tests.** `test_a_trunk_that_comes_from_no_subset_takes_a_job_and_its_subsets_work_in_either_order` and `test_a_detach_that_was_run_twice_ends_with_the_revert_of_the_first`, in `tests/behaviour/test_undoing_on_a_subset.py`.
