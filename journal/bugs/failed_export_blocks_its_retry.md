# A failed export blocked its own retry

**Found by** a model that tested the command line.

**How it showed.** After an error or Ctrl-C, the same command was refused with "not an empty folder", though `ls` showed nothing.

**Cause.** The hidden shards and the mark of an unfinished export stayed.

**Fix.** An export that fails deletes what it wrote, and its mark last. What a killed one leaves cannot be told from a running export, so it is still refused, now by name.

**Tests.** `test_one_that_failed_can_be_run_again` and `test_what_a_killed_one_left_is_named` in `tests/corpus/test_export_is_right.py`.
