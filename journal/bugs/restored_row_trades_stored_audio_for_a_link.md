# A restored row traded its stored audio for a link

**Found by** a model that tested linked audio.

**It showed** as `SourceChanged` from a pin of a trunk that had stored the clip, after a removal and a restore.

**Cause.** Only the two rows that showed were compared, and only the link of the one that stayed was absorbed.

**Fix.** Where sides meet at an id, all the rows that either has or had there meet. Each of their links is absorbed from any that has the bytes. **Cost:** a write or merge of rows with revisions lists the places, and if there is one, probes those ids again.

**Test.** `test_a_restored_row_keeps_the_audio_that_was_stored` in `tests/corpus/test_links_keep_bytes.py`.
