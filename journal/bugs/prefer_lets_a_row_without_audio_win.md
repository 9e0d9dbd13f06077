# `prefer` let a row without audio win

**Found by** a model that tested merges and undoing.

**How it showed.** A branch of texts had merged a job that imported audio and reverted it. With `prefer`, its row then displaced one with audio.

**Cause.** Any anchor with a payload counted, and anchors include those of reverted rows.

**Fix.** The merge [traces the cell](../undoing-asks-revisions.md) through the corrections that led to the preferred row.

**Test.** `tests/behaviour/test_undoing_asks_revisions.py`, and `tests/laws/test_what_a_client_sees.py`.
