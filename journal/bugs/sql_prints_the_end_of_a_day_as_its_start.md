# `sql` printed 24:00:00 as 00:00:00

**Found by** a model that tested the fixes to imports.

**How it showed.** `select '24:00:00'::time`, alone or inside a list or struct. A `time_ns` lost its nanoseconds too.

**Cause.** Python has no such time, and Arrow wraps it.

**Fix.** DuckDB gives each time as text, so a fraction has no trailing zeros. A nested column is cast to its own type with text in the place of its times, and so keeps its shape.

**Tests.** `test_a_query_may_give_what_arrow_has_no_type_for` and the next, in `tests/cli/test_cli_unusual_values.py`.
