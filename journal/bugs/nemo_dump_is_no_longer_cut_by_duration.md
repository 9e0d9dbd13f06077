# A dump of NeMo rows was not cut by its durations

**Found by** a model that tested the fix of [doubled corpora](nemo_correction_with_ids_doubles_the_corpus.md). No release has it.

**How it showed.** A mended, trimmed or new row got its whole file.

**Cause.** [The same](text_fix_in_a_nemo_dump_replaces_the_audio.md): the dump went to the table reader, which never cuts by a duration alone.

**Fix.** NeMo's reader keeps the file.

**Test.** `test_a_dump_of_nemo_rows_is_cut_by_its_durations` in `tests/corpus/test_corpus_dumps.py`.
