# A bulk merge gave a protected trunk rows without audio

**Found by** a model that tested the rows which `copy` sent by name. No release had it.

**It showed** when a plain writer merged a branch with such a row and over 512 writes. Scans of the trunk, and of its later pins, were then refused.

**Cause.** The only guard was in `Draft.hold`, and a bulk merge grafts segments without it.

**Fix.** [Rows by name were undone](../copy-sends-names-of-payloads.md), and their request is gone.

**Cost.** A copy [sends withdrawn audio](later_pin_sends_withdrawn_audio.md) again.

**Test.** `test_a_bulk_merge_from_before_a_copied_removal_leaves_the_trunk_readable` in `tests/client/admin/test_copy_sends_no_withdrawn_audio.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
