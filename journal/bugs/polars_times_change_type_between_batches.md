# Polars' times changed their type between batches

**Found by** a model that tested the fixes to imports. No release has it.

**How it showed.** A Series in a dict became nanoseconds only if it had some. A later batch was refused, two workers conflicted, and `enrich` stopped half-way.

**Cause.** [The fix for lost nanoseconds](polars_series_loses_its_nanoseconds.md) chose the type by the values.

**Fix.** Such a Series is always stored in microseconds, as in 0.5.0, and is refused if that would lose anything. A frame keeps its unit.

**Test.** `test_a_series_of_polars_loses_no_nanoseconds_and_has_one_type` in `tests/behaviour/test_callers_data.py`.
