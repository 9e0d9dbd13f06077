# Two serials of one leaf were blended into a third

**Found by** a model that reviewed the memory of checked states. It was never released.

**Cause.** `Facts` joined what it knew before a wait and after it with a bitwise or, since a fact never changed. But a leaf that `Serials` has forgotten gets a new number. The blend named some other leaf, whose states a pin would have read, and overwritten for others.
It took a read of over 1,000 new leaves beside three other reads, on a front that was forgetting names.

**Fix.** The earlier answer stands.

**Test.** `test_a_fact_that_two_reads_found_otherwise_is_one_or_the_other`, in `tests/engine/reading/test_long_logs.py`.
