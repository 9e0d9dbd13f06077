# The last time of all gave a moving snapshot

**Found by** a model that stressed folders.

**How it showed.** `snapshot(at=datetime.max)` gave the current head.

**Cause.** `log` sends that time to mean now.

**Fix.** `snapshot` asks for the microsecond before it, which has yet to come.

**Test.** `tests/client/test_exact_or_refused.py`.
