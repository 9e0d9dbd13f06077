# A Series that was indexed by integer ids was stored under other ids

**Found by** a model that tested the fixes to imports. 0.5.0 has it.

**How it showed.** `{"id": frame.id.astype(str), "snr": frame.groupby("id").snr.mean()}` gave samples each other's values.

**Cause.** Only levels of text were compared with the ids.

**Fix.** A level of integers is refused if its text is the ids in another order. One that has no name and has 0, 1, 2 and so on, in any order, only numbers the rows.

**Since.** [One rule on indexes](../cells-read-back.md#series) has replaced all this, and nothing here is open. Its tests are in `tests/behaviour/test_callers_data.py`.
