# A restored sample conflicts on a branch of a copied subset (open)

**Found by** a model, as it fixed [the copy of such pins](pin_with_a_restored_sample_cannot_be_copied_after_two_subsets.md). 0.5.0 merged it.

**It shows** when the lab sends a pin, removes a sample, sends a subset, and restores the sample. The next pin's merge into a branch of the subset's copy is a `Conflict`. One store merges it. A branch of the first pin takes it.

**Likely cause.** `_Job.after_removals` makes that removal under no commit's name, so the repeated restore ends another one. Naming it takes finding its commit, which the route of a subset leaves out. That was not tried.

**Test.** The expected failure `test_a_restored_sample_reaches_a_branch_of_the_subset_that_lacked_it` in `tests/client/admin/test_copy_of_subsets.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
