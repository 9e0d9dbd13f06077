# On a branch of a subset, a restore after a job's own removal lacks the source's keys (open)

**Found by** a model, as it fixed [the other restores there](branch_of_a_subset_lacks_the_past_of_rows_left_out.md).

**How it shows.** A sample was removed before the subset was made. The branch merges a job from elsewhere that has removed it too. A restore then brings only the keys that the job had. Nothing is lost: merging the subset's source brings the others, with a `Conflict` that `prefer` settles.

**Cause.** A write starts from the source's cells only if the branch has nothing for the id.

**Considered.** The merge could take the source's cells with it, but then the order of merges would change what shows (law 3). Refusing that merge would refuse a job that has done nothing wrong.
The restore could merge the two pasts, key by key. It would then have conflicts of its own, and no `prefer` to settle them. That was not built.

**Test.** An expected failure in `tests/behaviour/test_removals_before_a_subset.py`.
