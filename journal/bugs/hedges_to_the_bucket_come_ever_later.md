# Second tries at the bucket came ever later

**Found by** a model that read the code. No release has it.

**How it showed.** While most first tries got no answer, the wait for the second doubled every eight calls, up to the first one's timeout.

**Cause.** The wait is twice the usual time of a call, and that time included the wait.

**Fix.** Only the time of the try that answered counts. A slow link still lengthens the wait, as it should.

**Test.** `test_first_tries_that_hang_do_not_lengthen_the_wait_for_the_second` in `tests/storage/test_s3_calls.py`.
