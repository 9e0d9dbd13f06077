# A TSV with bare CRs and a final newline imported nothing

**Found by** a model that tested the imports. 0.5.0 has it.

**How it showed.** The whole file was taken for its header: 0 added, with status 0.

**Cause.** Bare CRs were refused only in a file with no LF at all, and an editor or `grep` adds one at the end.

**Fix.** They are refused whenever no other line follows.

**Test.** `test_a_file_that_cannot_be_read_for_certain_is_refused_before_any_write` in `tests/corpus/test_corpus_tables.py`.
