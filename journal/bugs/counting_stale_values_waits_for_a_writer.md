# Counting stale values waited for a writer

**Found by** a model that tested stale keys.

**How it showed.** Beside a paused writer, `show` on a folder took 16 s instead of 1.5 s.

**Cause.** The read tried to save its search, once for each producer, and the process could not exit until that write gave up.

**Fix.** On a folder, only `enrich` saves a search.

**Test.** `test_only_a_run_leaves_a_check_in_a_folder`.
