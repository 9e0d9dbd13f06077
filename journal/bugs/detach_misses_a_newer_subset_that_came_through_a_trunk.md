# A detach misses a newer subset that came through a plain trunk (open)

**Found by** a model that tested [detaches after a newer subset](refreshed_subset_takes_what_it_reverted.md), as a lead.

**How it shows.** A branch that comes from no subset merges a newer subset, and is merged into the older subset's branch. That detaches a key without ids. A merge of the source brings the newer values of the rows left out.

**Cause.** `writing/newer_subsets.py` notes a merged subset only on a branch that comes from a subset of the same line, so the trunk has no note to pass on.

**Not fixed.** No fix was tried. Every trunk would have to keep a note for each branch whose subsets it has merged.

**Test.** The expected failure `test_a_detach_covers_a_newer_subset_that_came_through_another_branch`, in `tests/behaviour/test_undoing_across_subsets.py`.
