# Filter text rounds its number for an exact column

**Found by** a model that tested the clients.

**Promise.** A filter's value is rounded for a column of floats, and other comparisons are exact.

**How it shows.** On a column of `decimal128(38, 18)`, `x == 1.000000000000000001` gives the row that holds 1, and not the one that holds that number. So does a subset, for ever. On int64, `n == 9007199254740993.0` misses its row.
A decimal column that is compared with a float column is rounded too: that same decimal equals the float 1.0.

**Cause.** `filters/text.py` reads a number with a point by `ast.literal_eval`, which makes a float64 of it. `comparisons.compare_columns` has no rule for a decimal beside a float.

**Fix.** A number that a float would change is read as a decimal. A decimal column and a float one are compared as floats, and a tie as decimals.

**Test.** `tests/client/test_exact_or_refused.py`.
