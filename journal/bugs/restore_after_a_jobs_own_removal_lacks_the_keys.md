# On a branch of a subset, a restore after a job's own removal lacked the source's keys

**Found by** a model, as it fixed [the other restores there](branch_of_a_subset_lacks_the_past_of_rows_left_out.md).

**How it showed.** A sample was removed before the subset was made. The branch merged a job from elsewhere that had removed it too. A restore then brought only the keys that the job had.

**Cause.** A write asked the subset's source only if the branch had nothing for the id.

**Fix.** `revivals.check_keys` asks for every row that a write restores, and refuses if the source has a key for which the branch has nothing.

**Considered.** The job's merge could take the source's cells with it, but then the order of merges would change what shows (law 3). Refusing that merge would refuse a job that has done nothing wrong.

**Test.** `test_a_restore_is_refused_though_a_job_has_brought_its_own_removal` in `tests/behaviour/test_removals_before_a_subset.py`.
