# A revert on a subset's branch detached the trunk's values

**Found by** a model that tested [the first fix of restores there](branch_of_a_subset_lacks_the_past_of_rows_left_out.md), which brought it. No release had it.

**How it showed.** The branch imported a row under an id that was removed before the subset, and reverted that. Merging it into the trunk deleted all of that id's old keys, with no conflict.

**Cause.** The import stored copies of the source's revisions of keys. The commit's parent had none, so the revert took them for added values, and removed the source's own puts.

**Fix.** No key is copied. A write that would restore an id and payload whose keys the subset left out is a `Conflict` (`revivals.check_keys`). A new payload needs no keys, and is accepted.
Teaching the revert about the copies would have left [the detach](restore_on_a_subsets_branch_brings_back_detached_values.md) wrong.

**Cost.** Such a restore needs a merge of the subset's source first, which brings its other rows too.

**Test.** `test_reverting_a_new_payload_there_takes_no_key_from_the_source` in `tests/behaviour/test_removals_before_a_subset.py`. The three models demand the refusal. They had agreed with the copies, since they made the same ones.
