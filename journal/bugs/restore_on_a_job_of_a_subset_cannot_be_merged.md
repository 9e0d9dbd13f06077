# A sample that was restored on a job of a subset's branch could not be merged into that branch

**Found by** a model that tested [the fix that keeps removed samples out of such branches](removed_sample_returns_on_a_branch_of_a_subset.md), which brought it. No release had it.

**How it showed.** The merge was a `Conflict` under every `prefer`. A job of one write landed, though its dry run was refused.

**Cause.** The job had nothing for the id, so `replace=True` stored a new row, and not a revision that had seen the removal. The merge could not tell it from an older job's row.

**Fix.** The restore now [starts from the source's cell](branch_of_a_subset_lacks_the_past_of_rows_left_out.md), so it has seen the removal.

**Rejected.** Sparing every source that comes from the same subset would let in a sample that 0.5.0 had brought back to a job unseen, and still refuse a restore that came through another branch.

**Why no search found it.** The models demanded the refusal, and the laws' witness excused any refusal of an id with a removal behind a subset.
It now excuses one only if the merge's source lacks an act that took away that very value.

**Test.** `test_a_restore_on_a_job_of_the_branch_merges` in `tests/behaviour/test_removals_before_a_subset.py`.
