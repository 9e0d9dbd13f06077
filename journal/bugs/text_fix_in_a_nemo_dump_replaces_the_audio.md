# A text fix in a dump of NeMo rows replaced the audio

**Found by** a model that tested the fix of [doubled corpora](nemo_correction_with_ids_doubles_the_corpus.md). No release has it.

**How it showed.** Rows with a `start_time`, an `onset` or a column `audio` got another payload, and lost their keys. A second corpus with the same ids and paths was refused, or under `--replace` overwrote the first.

**Cause.** A file whose `id` named the branch's rows went to the table reader, which picks other columns for audio and times, even under `--format nemo`.

**Fix.** NeMo's reader keeps the file. Where `id` may mean other rows the import stops, since the branch does not record which reader made them. Other audio shows another corpus.

**Cost.** A JSON dump whose ids are not its lines' paths needs an option, as does one that edits or omits a part's times.

**Test.** `test_a_dump_of_nemo_rows_is_read_as_they_were` and `test_another_corpus_may_have_the_same_ids_and_paths` in `tests/corpus/test_corpus_dumps.py`.
