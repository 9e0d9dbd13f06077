# `--replace` ignored a file that was mended to be longer

**Found by** a model that tested the fix of [widened clips](correction_gives_a_clip_all_channels.md). No release has it.

**How it showed.** A WAV file that had ended early was extracted again. Its row counted as unchanged, and with its new duration it was reported.

**Cause.** `corpus/parts.py` took the old file for a part of the new one. The bytes are the same either way.

**Fix.** A payload that is just the file's beginning is reported. A line whose `duration` is now that of the whole file stores it.

**Cost.** A table's dump of rows that really are their files' beginnings needs `--no-audio`, unless it has their start and end.

**Test.** `test_a_file_that_was_mended_to_be_longer_is_not_unchanged` in `tests/corpus/test_corpus_dumps.py`.
