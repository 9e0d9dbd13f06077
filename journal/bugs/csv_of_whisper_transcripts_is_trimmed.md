# A CSV of transcripts that start with a space was trimmed, depending on its first row

**Found by** a model that tested the imports. 0.5.0 has it.

**How it showed.** If all the cells of the first row after its id began with a space, as Whisper's do, every cell of the file lost its leading spaces. The same rows in another order kept them.

**Cause.** That one row decided whether a space follows each comma.

**Fix.** Spaces are dropped if the header has them too, or they precede a quoted cell, or a column of numbers or audio files. Otherwise they are text if [most of the first 50 rows](one_bad_row_keeps_the_spaces_of_a_whole_csv.md) have a cell without.
If fewer have, the import stops and names the new `--trim` and `--no-trim`. A list with no header has nothing to contradict its rows, so it is trimmed as before, now with a note.

**Cost.** That refusal. A rerun of an earlier import reports the rows that were trimmed.

**Test.** `test_spaces_that_only_some_cells_have_are_text_in_any_order` and the two after it in `tests/corpus/test_corpus_dialects.py`.
