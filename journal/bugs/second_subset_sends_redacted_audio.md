# A second subset sent redacted audio

**Found by** a model that tested the changes to `copy`. No release had it.

**It showed** in the receiver's files, after a new sample's audio was replaced, and two pins of that commit were sent. The copy repeated the first import, since the receiver had the id.

**Cause.** A copy chose by id what may travel, and wrote each earlier row with its audio.

**Fix.** It chooses by payload, and [sends only the name](../copy-sends-names-of-payloads.md) of one that neither the pin nor the receiver has.

**Test.** `test_a_second_subset_sends_no_redacted_audio` in `tests/client/admin/test_copy_sends_no_withdrawn_audio.py`.
