# A CSV of transcripts that start with a space was trimmed, depending on its first row

**Found by** a model that tested the imports. 0.5.0 has it.

**How it showed.** If all the cells of the first row after its id began with a space, as Whisper's do, every cell of the file lost its leading spaces. The same rows in another order kept them.

**Cause.** That one row decided whether a space follows each comma.

**Fix.** Spaces are dropped if the header has them too, or they precede a quoted cell, or a column of numbers or audio files. Otherwise they are text if one of the first 50 rows has a cell without.
If none has, the import stops and names the new `--trim` and `--no-trim`. A list with no header has nothing to contradict its rows, so it is trimmed as before, now with a note.

**Cost.** That refusal. A rerun of an earlier import reports the rows that were trimmed.

**Test.** The last three of `tests/corpus/test_corpus_dialects.py`.
