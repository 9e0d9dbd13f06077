# An interrupted write stored what its array held later

**Found by** a model that stressed folders.

**How it showed.** After Ctrl-C a caller changed the array that it had passed. The changed values landed under the fingerprint of the first ones.

**Cause.** A folder's work was cancelled only after a timeout, and it reads the caller's buffers without a copy.

**Fix.** Any exception cancels it. The caller then waits for the loop to take that in, for half a second at most.

**Test.** `tests/client/test_interrupted_writes.py`.
