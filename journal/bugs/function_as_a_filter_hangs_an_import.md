# A function as a filter hangs an import

**Found by** a model that tested the last fixes of resumes and filters.

**It showed** when a module passed a lambda as `where` while it was being imported. It hung for good. 0.7.0 raises `InvalidInput`.

**Cause.** The filter is pickled in another thread, which waits for the lock of the function's module. The caller holds that.

**Fix.** Only an Arrow expression gets a thread.

**Test.** `tests/client/test_plain_errors.py`, and `scripts/function_as_a_filter_hangs_an_import.py`
