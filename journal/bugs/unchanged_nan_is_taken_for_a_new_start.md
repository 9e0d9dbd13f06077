# An unchanged NaN was taken for a new start

**Found by** a model that tested the fix which brought it. No release had it.

**How it showed.** A `--whole-recordings` row had `start,end`, and NaN in `onset`. A correction of its text that repeated all three was left out.

**Cause.** NaN counted as a time, and differs from itself.

**Fix.** NaN is no time, like a null. A change between NaN and a number is still a change. There is no cost.

**Test.** `test_a_nan_is_no_new_time` in `tests/corpus/test_corpus_corrections.py`.
