# The revert of a new payload that 0.5.0 had copied is refused (open)

**Found by** a model that tested the changes to `copy`.

**It shows** when 0.5.0 has copied a sample with a key, and then its new payload. The next pin reverts that, and its copy is a `Conflict`: "the pin brings back what the other store had removed".

**Cause.** 0.5.0's copy detached the old value, which the source had only hidden. `Writer.took_away` finds no removal in the source, so the copy will not end the target's.

**Not tried.** It could end a removal that an earlier release's copy made.

**Test.** The expected failure `test_the_revert_of_a_new_payload_is_copied_though_an_earlier_copy_detached_its_value` in `tests/client/admin/test_copy_of_reverts.py`. It makes the earlier copy's detach itself.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
