# `prefer` brought an outdated row into a subset

**Found by** a model that tested merges and undoing.

**How it showed.** A subset's branch imported a redacted row. A merge with `prefer="source"` replaced it by the row from before the redaction.

**Cause.** The check asked whether a plain merge would take the row.

**Fix.** It asks that of the merge's own policy.

**Test.** `tests/behaviour/test_undoing_asks_revisions.py`.
