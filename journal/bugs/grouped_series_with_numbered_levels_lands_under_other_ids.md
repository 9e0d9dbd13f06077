# A grouped Series landed under other ids, if its levels were numbered or its rows were dated

**Found by** a model that tested the fixes to imports.

**How it showed.** After `read_csv(header=None)`, a result of `groupby(1)[2].rolling(...)` or `.apply(...)` was paired with the ids by position. So was one with `on=` a column of `date` or `Period`.

**Cause.** pandas takes a level's number for a name first, so the level named 1 was read twice, and the rows' labels never. A last level of objects that repeat was exempt from the check.

**Fix.** Levels are read from a copy of the index with no names. The exemption is gone: names decide, and not the kind of the labels.

**Since.** [One rule on indexes](../cells-read-back.md#series) has replaced all this, and nothing here is open. Its tests are in `tests/behaviour/test_callers_data.py`.
