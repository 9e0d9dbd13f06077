# An older pin that was sent second never got its removals

**Found by** a model that tested the changes to `copy`, with two subsets. Whole pins had it too.

**It showed** on a branch from the older pin. No later pin brought the removals and detaches that lay between the two.

**Cause.** Later pins built on the newer one, which had gone whole and without a past.

**Fix.** If a twin has older work than the one that a copy builds on, but was copied later, the commits since it are repeated on it too, and merged in. That happens once, and costs a read of its ids.

**Limit.** The newer pin's own copy still lacks those removals, as any first copy does.

**Test.** `test_a_later_pin_corrects_an_older_one_that_was_sent_second` in `tests/client/admin/test_copy_finds_twins.py`.
