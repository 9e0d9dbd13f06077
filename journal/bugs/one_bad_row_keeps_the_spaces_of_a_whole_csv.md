# One row without a space kept the spaces of a whole CSV

**Found by** a model that tested the fixes to imports. No release has it.

**How it showed.** With `, ` between cells and one bare comma, ids became `" u1"`, so a rerun of an import by 0.5.0 added every sample again.

**Cause.** One line in 50 counted as proof that the spaces are text, even a line that was left out. Empty cells counted against a column of numbers.

**Fix.** Lines of another width count for nothing. Spaces before ids, speakers and booleans are dropped, as 0.5.0 did. Spaces before words are kept only if most rows lack one, with a note, and never before an id. Otherwise the import stops and names `--trim`, which is the cost.

**Tests.** `test_one_row_does_not_keep_the_spaces_before_all_ids` and those after it in `tests/corpus/test_corpus_dialects.py`.
