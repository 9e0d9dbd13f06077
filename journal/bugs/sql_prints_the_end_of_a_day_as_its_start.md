# `sql` printed 24:00:00 as 00:00:00 (open inside lists and structs)

**Found by** a model that tested the fixes to imports.

**How it showed.** `select '24:00:00'::time`. A `time_ns` lost its nanoseconds too.

**Cause.** Python has no such time, and Arrow wraps it.

**Fix.** DuckDB gives a column of times as text, so a fraction has no trailing zeros.

**Open.** The same inside a list or struct would make one text of every such column, so it is left.

**Tests.** `test_a_query_may_give_what_arrow_has_no_type_for` and the next, an expected failure, in `tests/cli/test_cli_unusual_values.py`.
