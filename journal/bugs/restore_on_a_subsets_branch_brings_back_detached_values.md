# A restore on a subset's branch brought back detached values

**Found by** a model that tested [the first fix of restores there](branch_of_a_subset_lacks_the_past_of_rows_left_out.md), which brought it. No release had it.

**How it showed.** The branch detached a key, or reverted its attach, and restored a sample that was removed before the subset. The undone value showed again, and `enrich` skipped it. If the key had another type by then, the restore was a clash that no `detach` could clear.

**Cause.** The restore copied the source's values as they were. A detach sees only the branch's cells.

**Fix.** [No key is copied](revert_on_a_subsets_branch_detaches_the_trunks_values.md), and the restore is refused. Once the source is merged, its values are the branch's own, and can be detached.

**Test.** `test_a_restore_there_does_not_bring_back_what_the_branch_detached` in `tests/behaviour/test_removals_before_a_subset.py`.
