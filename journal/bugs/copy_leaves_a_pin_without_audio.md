# A copy left a pin without audio

**Found by** a model that tested the rows which `copy` sent by name, in 2 of 222 random histories. No release had it.

**It showed** when a subset with a restored clip was relayed to a third store. The pin `copy/NAME/...` that the copy left there could never be read.

**Cause.** A copy repeats a subset by pinning one of its steps, which had the row by name. Only the last pin's digest was read.

**Fix.** [Rows by name were undone](../copy-sends-names-of-payloads.md).

**Test.** `test_the_pins_that_a_relayed_subset_leaves_have_their_audio` in `tests/client/admin/test_copy_sends_no_withdrawn_audio.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
