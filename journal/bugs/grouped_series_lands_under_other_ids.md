# The Series of a groupby was stored under other ids

**Found by** a model that tested the fixes to imports. 0.5.0 has it.

**How it showed.** `{"id": frame.id, "k": frame.groupby("speaker").snr.rolling(3).mean()}` gave samples each other's values.

**Cause.** The result comes in the order of its groups, with the rows' labels as a level of its index. The check of indexes looked at no levels.

**Fix.** Each level without repeats is compared with the other indexes and with the ids. Beside a plain list of ids, a level of row numbers has nothing to be compared with, and position decides.

**Since.** [One rule on indexes](../cells-read-back.md#series) has replaced all this, and nothing here is open. Its tests are in `tests/behaviour/test_callers_data.py`.
