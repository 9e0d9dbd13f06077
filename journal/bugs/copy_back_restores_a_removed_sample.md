# `copy` brought a removed sample back

**Found by** a model that tested the command line.

**How it showed.** The lab removed a sample, and copied a pin to a laptop, where the corpus was imported again. Copied back and merged, the sample was on the trunk.

**Cause.** Every row and value was written to the twin with `replace`, which there restores.

**Fix.** What the source added is written plainly. Where the twin refuses that, `replace` is used only if the source's own history shows a removal or a replacement in that place. Otherwise the copy is a `Conflict`. A restore costs one request for each row or value.

**Test.** `test_what_the_lab_removed_does_not_come_back_unasked` and `test_what_was_restored_on_purpose_is_restored` in `tests/client/admin/test_copy_as_one_store.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
