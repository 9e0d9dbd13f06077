# `status` passed a machine that could upload nothing

**Found by** a model that tested buckets.

**How it showed.** A link dropped packets of over 1,400 bytes. `status` saw no fault, and writes through that machine waited 30 s.

**Cause.** The trial key had one byte, and waiting calls were watched only with reads.

**Fix.** It has 10 KB. Uploads have a watch of their own, which sends as much, and fails them after 8 s without an answer.

**Test.** `tests/storage/test_s3_calls.py`.
