# `sql` printed a UHUGEINT in a tuple as negative

**Found by** a model that tested the fixes to imports.

**How it showed.** `select (id, md5_number(id))` printed negative numbers, and a `VARIANT` printed as DuckDB's own bytes.

**Cause.** The types that are printed as text lacked `variant`, and those that are looked into lacked `tuple`.

**Fix.** Both are listed. Such a column is printed as text.

**Tests.** `test_a_query_may_give_what_arrow_has_no_type_for` in `tests/cli/test_cli_unusual_values.py`.
