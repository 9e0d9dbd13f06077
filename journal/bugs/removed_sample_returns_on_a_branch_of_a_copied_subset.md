# A removed sample returned on a branch of a copied subset

**Found by** a model that tested the changes to `copy`.

**How it showed.** A laptop had a pin. The lab removed a sample, and sent a subset. On a branch of that copy, the merge of a job from the first pin brought the sample back with no word. The lab refuses the same merge.

**Cause.** The copy took its subset straight from the twin, where the sample was never removed.

**Fix.** The copy removes such rows on a branch of the twin, pins an empty subset of that, and merges its result into this. The removals then lie behind a subset among the first parents, as in the source, and a merge of the copy still takes no row away.
Putting the removals before each repeated subset was rejected, since the repeated merges after it could then be refused.

**Cost.** A diff from the twin to each subset's source. If that has removals, also a merge of the pin's rows and one more pair of digests.

**Limit.** Only the twin's rows are covered, as for [any withdrawn sample](copy_carries_only_the_net_effect.md). If that last merge conflicts or changes the content, the copy is pinned without it. No such case is known.

**Test.** `test_a_branch_of_a_copied_subset_keeps_out_what_was_removed_before_it` in `tests/client/admin/test_copy_of_subsets.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
