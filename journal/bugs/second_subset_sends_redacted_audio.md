# A second subset sends redacted audio (open)

**Found by** a model that tested the changes to `copy`. 0.5.0 does not have it.

**It showed** in the receiver's files, after a new sample's audio was replaced, and two pins of that commit were sent. The copy repeated the first import, since the receiver had the id.

**Cause.** A copy chooses by id what may travel, and writes each earlier row with its audio.

**Tried.** [Sending only the name](../copy-sends-names-of-payloads.md) of a payload that neither the pin nor the receiver has. That stopped the leak, but lost imports, and was undone.

**Way round.** Copy the pin to a new store, and hand that over.

**Test.** The expected failure `test_no_audio_travels_that_the_pin_lacks` in `tests/client/admin/test_copy_sends_no_withdrawn_audio.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
