# A dict of Series was paired by position, whatever their indexes said

**Found by** a model that tested the shapes of input. 0.5.0 has it too.

**How it showed.** `{"id": frame.id, "k": frame.k.sort_values()}` stored one sample's value under another. A `pa.Buffer` as a column became a row for each byte, and a DataFrame as one raised `KeyError`.

**Cause.** Arrow ignores an index, and takes whatever it can iterate.

**Fix.** `client/columns.py` says what a column may be. It has one dimension, and is no text or untyped buffer. Series with different indexes are refused, and so is one whose index has the ids in another order. An index that only counts its rows, beside one with other labels, has one reading, and is paired by position as before.

**Weighed.** Lining them up would silently change what programs store that meant the positions.

**Cost.** Such programs must add `.to_numpy()`, as the error says.

**Since.** [One rule on indexes](../cells-read-back.md#series) has replaced all this, and nothing here is open. Its tests are in `tests/behaviour/test_callers_data.py`.
