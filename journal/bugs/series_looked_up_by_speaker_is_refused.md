# A Series that was looked up by speaker was refused

**Found by** a model that tested the fixes to imports. No release has it.

**How it showed.** `{"id": part.id, "mean": means.loc[part.speaker]}` was refused for a filtered frame.

**Cause.** Different indexes were paired by position only if one of them counted from 0.

**Fix.** So they are if both have one level, and they share no label.

**Weighed.** A reordered `pd.concat(keys=)` frame beside a fresh Series stays refused. The same two indexes come from a column of the frame before it was split, where position is wrong.

**Since.** [One rule on indexes](../cells-read-back.md#series) has replaced all this, and nothing here is open. Its tests are in `tests/behaviour/test_callers_data.py`.
