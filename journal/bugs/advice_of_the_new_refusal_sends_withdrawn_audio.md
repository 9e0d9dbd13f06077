# The advice of a refusal sent withdrawn audio

**Found by** a model that tested the [refusal to send old payloads](undone_revert_sends_audio_from_before_the_first_pin.md). No release has it.

**It showed** when the error named one harmless payload, and the user pinned and copied its commit, as advised. That commit held another clip, which had been withdrawn since.

**Cause.** The error asked about one sample, but advised sending a whole commit from before the redactions and removals.

**Fix.** The error and the guide no longer advise it. A new store gets nothing but the pin. Advising a subset of that commit was not tried: it would still send the rows' old columns.

**Test.** `test_a_pin_that_needs_audio_from_before_the_first_is_refused` in `tests/client/admin/test_copy_sends_no_withdrawn_audio.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
