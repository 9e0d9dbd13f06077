# A merge of intact audio was refused beside a lost absorbed copy

**Found by** a model that tested linked audio.

**It showed** as a refusal that named a hidden id, and advice that no user could follow.

**Cause.** Absorbing was an import into the hidden branch, which had the row already, and too few clips to rebuild its part.

**Fix.** It now replaces a lost row, as [`absorb` does](link_and_absorb_confirm_intact_clips_that_point_at_a_lost_copy.md).

**Test.** `test_a_merge_of_some_stored_clips_mends_their_lost_copy` in `tests/corpus/test_links_keep_bytes.py`.
