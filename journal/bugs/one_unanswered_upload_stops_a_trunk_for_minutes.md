# One upload that got no answer stopped a trunk for two minutes

**Found by** a model that tested the operator's tools, with a proxy that left one request to the bucket unanswered.

**Cause.** A call had one try, of 120 s or more for an upload and 30 s for a read, and a trunk's queue waits for its pack. Other calls were answered, so the bucket did not count as silent.

**Fix.** A late read or upload is sent again beside itself, [after growing pauses](three_seconds_of_unanswered_uploads_stop_a_trunk_for_minutes.md). The tester's gap fell to 1.4 s. A whole read is raced for the start of its answer, and then for the rest, whose size is known by then.
The wait grows with the median of the last calls of that size. The budget of `Hedging` was tried first, but it races every call after 5 s, which would have tripled each large upload on a slow link.
Deletions are not raced, since a late one could do harm, nor are listings or uploads in parts. No merge waits for the first two.

**Cost.** Up to five times the traffic for the first calls after a link turns slow. A late upload may leave a stray, which rounds delete.

**Tests.** `tests/storage/test_s3_calls.py`. Those that count requests now run with the racing put off.
