# An undone revert sent audio from before the first pin

**Found by** a model that tested the changes to `copy`. 0.5.0 does not have it.

**It showed** in the receiver's files, after an old redaction was reverted, and that revert was reverted. The copy repeated both. A column's change of type did the same, since whole histories are then repeated.

**Cause.** A copy chooses by id what may travel, and writes each earlier row with its audio.

**Fix.** [Such a pin is refused](../copy-refuses-old-payloads.md), before that payload leaves. [Sending only its name](../copy-sends-names-of-payloads.md) had lost imports.

**Cost.** Later pins that build on the same copy are refused too, until the commit that the error names is copied.

**Open.** The row's other columns still travel. That is the expected failure `test_no_column_travels_from_before_the_first_pin`.

**Test.** `test_a_pin_that_needs_audio_from_before_the_first_is_refused`, in `tests/client/admin/test_copy_sends_no_withdrawn_audio.py` like that one.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
