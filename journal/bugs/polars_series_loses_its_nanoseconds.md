# A Polars Series in a dict lost its nanoseconds

**Found by** a model that tested the fixes to imports. 0.5.0 has it.

**How it showed.** Times in nanoseconds were cut to microseconds.

**Cause.** Arrow reads such a Series through Python's objects.

**Fix.** A Series that has such a value, at any depth, is refused, and the error says to pass the frame. Others keep their types, since a column that was written in microseconds refuses nanoseconds.

**What failed.** Converting such a Series by Polars [made its type depend on its values](polars_times_change_type_between_batches.md).

**Tests.** `test_a_series_of_polars_loses_no_nanoseconds_and_has_one_type` in `tests/behaviour/test_callers_data.py`.
