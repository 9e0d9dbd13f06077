# `sql` printed the largest `UHUGEINT` as -1

**Found by** a model that tested the command line. 0.5.0 has the same code.

**How it showed.** A `UHUGEINT` of 2^127 or more, as `md5_number` gives, was negative. A `BIGNUM` or `BIT` was DuckDB's own bytes, and a `TIMETZ` lost its zone.

**Cause.** Arrow has no such types, and DuckDB hands over the nearest.

**Fix.** A column that has one of them, at any depth, is cast to text in DuckDB.

**Test.** `test_a_query_may_give_what_arrow_has_no_type_for` in `tests/cli/test_cli_unusual_values.py`.
