# A named index of evenly spaced integers was dropped

**Found by** a model that tested the Python client.

**It showed** as a column that one batch stored and the next lost.

**Cause.** Arrow keeps a `RangeIndex` only in the schema's metadata.

**Fix.** `client/tables.py` makes a column of any named index, for writes and for results of `enrich`. The importer does so for a Parquet file whose note has the file's length.

**Test.** `tests/behaviour/test_callers_data.py` and `tests/cli/test_cli_column_names.py`.
