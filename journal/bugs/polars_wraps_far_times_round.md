# Polars wrapped far times round, and DuckDB cut spans

**Found by** a model that tested the clients. DuckDB's half was a known issue.

**How it showed.** The largest `timestamp[s]` was 1969 in `to_polars()`. A caller's own DuckDB cut 1,500 ns to 1 µs.

**Cause.** Polars multiplies seconds by 1,000 unchecked. Only the `sql` command looked at the rows that went to DuckDB.

**Fix.** Arrow's checked cast makes the milliseconds. The dataset's `to_reader`, by which DuckDB reads, refuses what `sql` did.

**Test.** `tests/client/test_exact_or_refused.py`.

**Cost.** Others who call `to_reader` are refused too. `to_table` and `to_batches` give those values exactly.
