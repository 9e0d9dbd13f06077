# A Parquet export of some decimals raised `OSError`

**Found by** a model that tested the command line.

**How it showed.** A decimal whose scale is negative, or above its precision, gave a raw error that named no column. So did bytes of width 0.

**Cause.** Arrow raises `OSError` for these types, as for a full disk, and only its `ArrowNotImplementedError` was translated.

**Fix.** Each column's type is first written to no file. One that fails is refused by name.

**Test.** `test_a_column_that_parquet_cannot_hold_is_named` in `tests/corpus/test_export_is_right.py`.
