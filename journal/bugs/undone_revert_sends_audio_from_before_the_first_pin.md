# An undone revert sent audio from before the first pin

**Found by** a model that tested the changes to `copy`. No release had it.

**It showed** in the receiver's files, after an old redaction was reverted, and that revert was reverted. The copy repeated both.

**Cause.** A copy chose by id what may travel, and wrote each earlier row with its audio.

**Fix.** It chooses by payload, and [sends only the name](../copy-sends-names-of-payloads.md) of one that neither the pin nor the receiver has.

**Test.** `test_no_audio_travels_from_before_the_first_pin` in `tests/client/admin/test_copy_sends_no_withdrawn_audio.py`.
