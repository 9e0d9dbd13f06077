# A detach misses a newer subset if the trunk was new (open)

**Found by** a model that tested [detaches after a newer subset](refreshed_subset_takes_what_it_reverted.md). 0.5.0 has it too.

**How it shows.** A trunk is forked, and a subset is pinned before it has a commit of its own. That subset's branch merges a newer subset of the trunk, and detaches a key without ids. A merge of the trunk brings the key's values for the rows left out.

**Cause.** `writing/newer_subsets.py` takes two subsets for those of one branch if their sources are on one line. The first source is on the line that the trunk was forked from.

**Not fixed.** No fix was tried. Comparing by descent would also take in the subsets of every job, whose notes have no one order, and would bring new refusals.

**Test.** The expected failure `test_a_detach_covers_a_newer_subset_of_a_forked_trunk`, in `tests/behaviour/test_undoing_across_subsets.py`.
