# Preferring a copied pin can bring back a row that it never touched (open)

**Found by** a model that traced a failure of the search in `tests/client/admin/two_stores.py`.

**It shows** when a pin's merge conflicts over a row or value that the receiver removed, and `prefer="source"` brings it back. One store has no conflict, and keeps it out.

**Cause.** A copy's writes are dated at the copy, after that removal. It writes old rows anew if it sends the whole pin for its order, and if they had gone with another subset than the one that it builds on.

**Refused now.** `require_none_removed` refuses the two cases that were found: a pin that restores a row, and a subset's rows after subsets went both ways. Each costs a diff of every branch of the receiver.

**Still open** where a merge has mixed the rows, where subsets only went one way, and where both stores made the same write.
Refusing those would stop successive pins to any store that has removed something, where today `prefer="into"` gives the right answer.
The cure is a write that carries its date. A first revision has none of its own: it takes its segment's.

**Tests.** `test_preferring_a_pin_that_restored_a_row_brings_back_no_other` in `tests/client/admin/test_copy_of_reverts.py`, and `test_a_subsets_rows_are_not_written_anew_over_a_removal_after_subsets_went_both_ways` in `test_copy_keeps_pasts.py`.
The expected failure there is `test_preferring_a_pin_with_a_slow_jobs_rows_brings_back_no_removed_row`.
