# A Polars Series in a dict lost its nanoseconds

**Found by** a model that tested the fixes to imports. 0.5.0 has it.

**How it showed.** Times in nanoseconds were cut to microseconds.

**Cause.** Arrow reads such a Series through Python's objects.

**Fix.** Polars converts a Series that has such a value, at any depth. Others keep their types, since a column that was written in microseconds refuses nanoseconds. So a later Series with only whole microseconds is refused by a column of nanoseconds: pass the frame.

**Tests.** `test_a_series_of_polars_keeps_its_nanoseconds` in `tests/behaviour/test_callers_data.py`.
