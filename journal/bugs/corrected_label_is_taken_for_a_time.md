# A corrected label of 0 or -1 was reported as a time

**Found by** a model that tested the fixes to imports. No release has it.

**How it showed.** Under `--whole-recordings`, a label of 0 could not be corrected in NeMo lines with no offset, nor one of -1 in rows with no end.

**Cause.** A column that agrees with the rows' places is taken for a time. A 0 agrees with such a start, and a -1 with an open end.

**Fix.** A NeMo row whose id has no start in it was placed by no column. A -1 is an open end only if the rows have no start of a usual name. So a `cue_out` of -1 beside a `start` now counts as [a first end](names_from_time_columns_keep_their_old_place.md).

**Weighed.** Deleting the comparison would let every correction of `cue_in` without `--time-columns` keep its old place in silence. It only ever leads to a report, so it stays.

**Tests.** `test_a_label_of_0_is_no_start_of_rows_that_have_none` and the two after it in `tests/corpus/test_corpus_corrections.py`.
