# A stored copy under `--replace` mended no link

**Found by** a model that tested linked audio.

**It showed** as an earlier pin that stayed unreadable after the mend that the guide advises.

**Cause.** The link of a row that was replaced was never absorbed.

**Fix.** That of [the restored row](restored_row_trades_stored_audio_for_a_link.md).

**Test.** `test_a_stored_copy_mends_every_link_that_its_row_had` in `tests/corpus/test_links_keep_bytes.py`.
