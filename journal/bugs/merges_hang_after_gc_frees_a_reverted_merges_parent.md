# Merges got no answer once a collection had freed a reverted merge's parent

**Found by** a model that tested merges. No release had it.

**How it showed.** A trunk reverted another branch's merge, and that branch was deleted and collected. A process that had read the merge, but not its parent, answered `Unavailable` to unrelated merges into the trunk until it was restarted.

**Cause.** `if_kept` took an answer from the cache for proof that the merge was kept, and its callers then read the parent.

**Fix.** A revert now [keeps such a merge](gc_changes_which_merges_a_revert_refuses.md). For the reverts of earlier releases, `merge_of` asks the refs whether the merge was collected. `old_keys.py` asks the same of the commit that was merged.

**Cost.** One read of the refs for each revert that a merge considers, if that neither lists nor follows the merge that it undid.

**Test.** `test_a_process_that_has_cached_only_a_reverted_merge_goes_on_merging` in `tests/simulation/test_history_after_a_collection.py`.
