# A pin with a restored sample could not be copied

**Found by** a model that tested [the refusal of restores on a subset's branch](revert_on_a_subsets_branch_detaches_the_trunks_values.md), which brought it. No release had it.

**It showed** when a sample with keys was removed between two subsets that were copied, and then restored. Every later pin was refused. So was a single subset with a sample whose removal had gone with a whole pin.

**Cause.** The copy makes subsets of its own, and restored the row on a branch of one.

**Fix.** After a conflict about cells that the source has seen give way, the copy starts again on branches that have only merged the twins. The commits of the rows that the twin had removed are repeated, so that the restore ends the removal.

**Still open.** [Its merge into a branch of the subset that lacked it](restored_sample_conflicts_on_a_copied_subsets_branch.md).

**Test.** `test_a_sample_with_keys_is_restored_after_its_removal_was_copied` in `tests/client/admin/test_copy_of_subsets.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
