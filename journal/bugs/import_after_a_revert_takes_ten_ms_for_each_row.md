# An import after a revert took 10 ms for each row

**Found by** a model that tested the importer.

**How it showed.** 8,000 rows took 83 s, where 0.5.0 took 1.3. No release had this.

**Cause.** Each removed row's history was asked for.

**Fix.** The diffs of the branch's latest removals answer for many rows at once, and their ids are held in memory. Rows that were removed long ago still cost a request each.

**Test.** `test_many_undone_rows_are_not_asked_about_one_by_one` in `tests/corpus/test_corpus_two_readings.py`.
