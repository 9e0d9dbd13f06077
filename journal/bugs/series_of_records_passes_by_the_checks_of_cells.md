# Series of records passes by the checks of cells

**Found by** a model that tested the clients.

**Promise.** Data is whatever `pyarrow.table` takes, and every cell reads back as it was given, or the write is refused.

**How it shows.** `frame.apply(lambda row: {...}, axis=1)` gives a pandas Series of dicts, which a write takes as a table. A column of `[date, datetime]` in it is stored as dates, and the time of day is lost. As a dict or a DataFrame it is refused.

**Cause.** `tables.as_table` checks the cells of dicts and DataFrames only. A Series goes to `pa.table` as an Arrow stream.

**Fix.** A Series is checked as one column of records.

**Test.** `tests/client/test_exact_or_refused.py`.
