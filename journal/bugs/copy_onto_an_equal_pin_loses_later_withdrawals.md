# A copy onto an equal pin lost later withdrawals

**Found by** a model that tested `copy`.

**It showed** as a withdrawal that neither arrived nor was named.

**Cause.** A pin of the same name and digest passed for the copy, but had no origin, so nothing built on it.

**Fix.** Only a twin passes. Any other is `AlreadyExists`.

**Test.** `test_an_equal_pin_of_another_origin_is_no_copy` in `tests/client/admin/test_copy_infers_nothing.py`.
