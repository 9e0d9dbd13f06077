# Audio that lost a merge was sent

**Found by** a model that tested the changes to `copy`. No release had it.

**It showed** in the receiver's files, after two branches imported one new id with different audio, and a merge with `prefer` replaced one. The copy repeated both imports.

**Cause.** A copy chose by id what may travel, and wrote each earlier row with its audio.

**Fix.** It chooses by payload, and [sends only the name](../copy-sends-names-of-payloads.md) of one that neither the pin nor the receiver has.

**Test.** `test_no_audio_travels_that_the_pin_lacks` in `tests/client/admin/test_copy_sends_no_withdrawn_audio.py`.
