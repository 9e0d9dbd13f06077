# The scrub read an epoch for each copy that a move had dropped

**Found by** a model that profiled a keeper after a large move.

**It showed** as keepers that kept 1.7 cores busy for minutes after the move had ended.

**Cause.** A read that found no record made sure by verifying the whole index of its log, each time.

**Fix.** It trusts an unchanged index for 10 s, as questions to a holder already did.

**Test.** `test_a_report_of_one_object_does_not_read_its_whole_epoch`, in `tests/simulation/test_swamped_holders.py`.
