# Three seconds of unanswered uploads stopped a trunk for two minutes

**Found by** a model that tested [the racing of late calls](one_unanswered_upload_stops_a_trunk_for_minutes.md), with a gateway that swallowed every request for 3 s.

**Cause.** An upload's three tries went out at 0, 1 and 2 s, all within the fault, and none followed. A try that was refused started the next at once.

**Fix.** Further tries go out at 1, 4, 16 and 64 times the first wait, whatever became of the earlier ones.

**Cost.** The third try comes after 4 s, not 2. A call that is 64 times late is sent five times.

**Tests.** `tests/storage/test_s3_calls.py`, which also shows that a timely call is sent once.
