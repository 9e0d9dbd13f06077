# A restored value was missing after subsets went both ways

**Found by** seed 105 of the search in `tests/client/admin/two_stores.py`, with two subsets at first.

**It showed** when the lab detached a value, sent a subset, restored the value and merged pins from the laptop. Its next whole pin merged into a laptop's branch that had the subset, and the value stayed detached.

**Cause.** The lab's commits are repeated on a twin that stands in for their base, and that one was a subset without the sample. The merge that brings the sample carries only its net difference, which was none.

**Fix.** `require_a_stand_in` refuses such a pin before any write. A pin of the commit before that merge carries the restore, and the refused pin then follows.

**Tests.** `test_a_restore_that_no_twin_can_take_is_refused_until_it_has_gone_by_itself`, and that seed, in `tests/client/admin/test_copy_keeps_pasts.py`.
