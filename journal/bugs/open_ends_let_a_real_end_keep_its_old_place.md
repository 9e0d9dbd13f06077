# Other rows' open ends let a corrected end keep its old place

**Found by** a model that tested the fixes to imports. No release has it.

**How it showed.** A `cue_out` went from 5 to 4 with no report, if most corrected rows had -1 there.

**Cause.** Rows with an open end gave no vote for the column, but counted among the voters.

**Fix.** They are left out before the voters are chosen.

**Tests.** `test_open_ends_do_not_hide_a_real_one` in `tests/corpus/test_corpus_corrections.py`.
