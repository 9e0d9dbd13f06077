# A killed worker cost two batches

**Found by** CI, where `test_a_killed_refresh_costs_one_batch_on_a_protected_branch` failed once. A model that tested `enrich` then made it repeat, with a `fn` that takes 0.1 s.

**It showed** as 20 samples computed twice, in batches of 10. No value was wrong.

**Cause.** A worker began its next batch once the last result was deposited with the coordinator, before it was committed. A worker that joins later ignores deposits, since it may have another `fn`.

**Fix.** A result is committed before `fn` gets the next batch, and deposits are gone: see [no deposits](../no-deposits.md), which has the cost.

**Test.** `test_fn_gets_a_batch_only_once_the_last_is_committed` in `tests/enrich/test_enrich_results.py` forces the order. The test that failed is unchanged.
