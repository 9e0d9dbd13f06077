# Audio that lost a merge is sent (open)

**Found by** a model that tested the changes to `copy`. 0.5.0 does not have it.

**It showed** in the receiver's files, after two branches imported one new id with different audio, and a merge with `prefer` replaced one. The copy repeated both imports.

**Cause.** A copy chooses by id what may travel, and writes each earlier row with its audio.

**Tried.** [Sending only the name](../copy-sends-names-of-payloads.md) of a payload that neither the pin nor the receiver has. That stopped the leak, but lost imports, and was undone.

**Way round.** Copy the pin to a new store, and hand that over.

**Test.** The expected failure `test_no_audio_travels_that_the_pin_lacks` in `tests/client/admin/test_copy_sends_no_withdrawn_audio.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
