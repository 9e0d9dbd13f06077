# Corrections in a dump of NeMo rows were left out

**Found by** a model that tested the fix of [doubled corpora](nemo_correction_with_ids_doubles_the_corpus.md). No release has it.

**How it showed.** Tarred rows, rows with `start` beside `offset` or a `duration` of 0, and new lines with no `id` were reported.

**Cause.** [The same](text_fix_in_a_nemo_dump_replaces_the_audio.md): the dump went to the table reader.

**Fix.** NeMo's reader keeps the file.

**Test.** `test_a_dump_of_nemo_rows_is_read_as_they_were` in `tests/corpus/test_corpus_dumps.py`.
