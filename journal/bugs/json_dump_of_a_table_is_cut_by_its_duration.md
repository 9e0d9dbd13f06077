# A JSON dump of a table whose ids are paths is cut by its durations

**Fixed since** by [corrections without guesses](../corrections-without-guesses.md). Such a dump is refused, and under `--no-audio` its cells are written as they are. The test passes. What follows is of 0.6.0.

**Found by** the model that mended corrections from dumps.

**How it showed.** A table with `audio_filepath`, `duration` and no ids is dumped as JSON, and given to `--replace`. A row whose file is longer than its `duration` gets only that beginning. `--format jsonl` avoids it.

**Cause.** The dump is the same as one of NeMo's rows, and the branch does not record which reader made a row.

**Tried.** Reading every such dump as a table [did more harm](text_fix_in_a_nemo_dump_replaces_the_audio.md).

**Test.** `test_a_json_dump_of_a_table_whose_ids_are_paths_is_not_cut`, an expected failure, in `tests/corpus/test_corpus_dumps.py`.
