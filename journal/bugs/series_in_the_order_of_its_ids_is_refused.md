# A Series that was looked up by the ids was refused

**Found by** a model that tested the fixes to imports. No release has it.

**How it showed.** `{"id": part.id, "score": scores.loc[part.id]}` was refused for a filtered frame. So were equal indexes of two dtypes, and a sequence of rows with `ndim == 2`. A Polars Series of lists was refused in 0.5.0 too.

**Cause.** Indexes were compared with each other before the ids, and with their dtypes. Arrow iterates a Polars Series, and does not know the Series that it gets as cells.

**Fix.** An index that equals the ids needs no other check. Labels are compared as objects. Only frames and NumPy's arrays are refused for their dimensions. Polars converts its own lists.

**Since.** [One rule on indexes](../cells-read-back.md#series) has replaced all this, and nothing here is open. Its tests are in `tests/behaviour/test_callers_data.py`.
