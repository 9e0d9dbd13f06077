# A first end is stored if a row with no place has one

**Fixed since** by [corrections without guesses](../corrections-without-guesses.md). The key `import/time_columns` records the option. `tests/corpus/test_corpus_places.py` replaces those tests. What follows is of 0.6.0.

**Found by** a model that tested corrections.

**How it showed.** A whole recording's row had `cue_in` and no end. A correction of `cue_out` was stored with status 0, and the row kept its length, if any row with no place had that column filled. So it did for a lone row with a `duration`.

**Cause.** The branch does not record `--time-columns`, and such a column looks like a score.

**Fix.** None. Refusing it also refused an ordinary first `score`, and was undone.

**Test.** `test_a_first_end_is_reported_where_only_cut_clips_have_one` and `test_a_first_end_is_reported_for_a_lone_row_with_a_duration`, in `tests/corpus/test_corpus_corrections.py`, are expected to fail.
