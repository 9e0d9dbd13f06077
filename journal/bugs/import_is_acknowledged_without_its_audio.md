# An import was acknowledged without its audio

**Found by** a model that tested the rows which `copy` sent by name. No release had it.

**It showed** on a branch from the commit that `history` gave for a withdrawn sample. An import of the real clip counted as unchanged, and a pin of the branch could never be read.

**Cause.** Rows are compared by their payloads' names, so the row without audio stayed. Nothing kept a new ref off such a commit.

**Fix.** [Rows by name were undone](../copy-sends-names-of-payloads.md), and their request is gone.

**Cost.** A copy [sends withdrawn audio](later_pin_sends_withdrawn_audio.md) again.

**Test.** `test_a_fork_from_before_a_copied_removal_keeps_an_import` in `tests/client/admin/test_copy_sends_no_withdrawn_audio.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
