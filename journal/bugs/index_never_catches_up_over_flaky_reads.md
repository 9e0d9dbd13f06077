# An index never caught up while a few reads failed

**Found by** the simulator, once its story of stale values wrote more segments.

**How it showed.** Under lost requests and restarts, a write got no answer in 200 tries.

**Cause.** A new process reads the claims of many segments in one round. One failed read threw the whole round away, so the longer the log, the less likely any round was to succeed.

**Fix.** A round keeps the claims before the first failure. It fails only if it got no further.

**Test.** `tests/index/test_feed.py` and `tests/simulation/test_refresh_races.py`.
