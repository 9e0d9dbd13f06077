# enrich computes a batch again for each bad sample

**Found by** a model that tested the fixes of enrich.

**It showed** as 286,390 computed rows for 9,910 values, with 1% of the clips corrupt.

**Cause.** The check for a spoiled process ran a whole batch after each failure.

**Fix.** It tries two rows first, and the whole batch only if they fail.

**Test.** `test_a_bad_sample_costs_a_commands_worker_two_more_rows`, in `tests/enrich/test_enrich_goes_on.py`.
