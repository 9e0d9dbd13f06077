# A named level of a MultiIndex was dropped

**Found by** a model that tested the clients.

**How it showed.** After `set_index("speaker").set_index("id", append=True)`, an import or attach stored no `speaker` if its numbers were evenly spaced.

**Cause.** The fix for [a named index](named_pandas_index_is_dropped.md) asked for `index.name`, which a MultiIndex never has. Arrow keeps a level that is a range only in its metadata.

**Fix.** Every level is asked for its name. It costs nothing.

**Test.** `test_a_level_that_is_a_range_is_a_column_too` in `tests/behaviour/test_callers_data.py`.
