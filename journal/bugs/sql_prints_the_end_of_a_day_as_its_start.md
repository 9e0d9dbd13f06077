# `sql` printed 24:00:00 as 00:00:00

**Found by** a model that tested the fixes to imports.

**How it showed.** `select '24:00:00'::time`, alone or inside a list or struct. A `time_ns` lost its nanoseconds too.

**Cause.** Python has no such time, and Arrow wraps it.

**Fix.** DuckDB gives each time as text, so a fraction has no trailing zeros. `replace_type` puts text in the place of a nested column's times, so it keeps its shape.

**What failed.** Casting to the type's printed name, with `TIME` replaced. DuckDB cannot parse the name that it prints for `()` or for an empty field name, so such queries failed. A model that tested the fix found that.

**Tests.** `test_a_query_may_give_what_arrow_has_no_type_for` and the next two, in `tests/cli/test_cli_unusual_values.py`.
