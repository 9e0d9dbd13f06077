# A subset of 0.6.0 merges without a withdrawal whose merge was reverted

**Found by** a model that compared old subsets with new ones, as a lead.

**It showed** on a branch that had merged the subset's source and reverted that. A merge of the subset then left the withdrawn sample there, and counted nothing. A new subset conflicts.

**Cause.** Such a subset brings its source's withdrawals only from segments that the target has not seen. Renewals asked the subset, which has none.

**Fix.** Renewals are also worked out for that source, so the merge is a `Conflict` that `prefer` settles.

**Test.** `test_so_does_one_that_it_has_back_only_by_reverting_a_merge_down`.
