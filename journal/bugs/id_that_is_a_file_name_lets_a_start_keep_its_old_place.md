# An id that is its file's name let a corrected start keep its old place

**Fixed since** by [corrections without guesses](../corrections-without-guesses.md). The key `import/time_columns` records the option. `tests/corpus/test_corpus_places.py` replaces those tests. What follows is of 0.6.0.

**Found by** a model that tested the fixes to imports. 0.5.0 has it.

**How it showed.** A `cue_in` went from 0 to 1 with no report, in a table with `audio_filepath` and `duration`.

**Cause.** The row is stored exactly as a NeMo line with a label of 0 is, whose correction must go in.

**Fix.** The branch's rows that start later show whether the column is their start. That can cost a scan of two columns, once for each such column that is corrected.

**Open.** If no row starts later, nothing stored tells the two apart. `--time-columns` does.

**Tests.** `test_a_start_of_0_is_one_under_an_id_that_is_a_files_name`, in part an expected failure, in `tests/corpus/test_corpus_corrections.py`.
