# `hedgerow sql` called an outage `InvalidInput`

**Found by** a model that tested the clients.

**How it showed.** If the store fell silent during a query, the command exited with 1 and a traceback's text, where others exit with 4.

**Cause.** A scan's error reaches DuckDB through Arrow's C stream, as text, and the command took every error of DuckDB for a bad query.

**Fix.** The dataset keeps its scanners' latest error, and the command raises that. It costs nothing.

**Test.** `test_sql_calls_an_outage_by_its_name`, in `tests/cli/test_cli_outages.py`.
