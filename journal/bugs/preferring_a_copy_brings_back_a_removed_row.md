# Preferring a copied pin can bring back a row that it never touched (open)

**Found by** a model that traced a failure of the search in `tests/client/admin/two_stores.py`.

**It shows** when a laptop removes a row, sends that, and reverts it. The next pin's merge with `prefer="source"` also brings back another row, which the lab had removed. One store keeps it out.

**Likely cause.** The restored row has another place in the lab, so the whole pin is sent for its order. Its rows are new writes, dated after the lab's removal. So it is where a merge has mixed the rows, as the expected failure `test_preferring_a_pin_with_a_slow_jobs_rows_brings_back_no_removed_row` shows.

**Tried.** A refusal was [undone](refusals_of_copies_stopped_ordinary_work.md). The cure is a write that carries its date. A first revision has none of its own: it takes its segment's.

With two subsets at first, seed 82 of the search also ends otherwise after a whole pin's merge with `prefer="source"`. That was not traced.

**Tests.** The expected failures `test_preferring_a_pin_that_restored_a_row_brings_back_no_other` in `tests/client/admin/test_copy_of_reverts.py`, and `test_a_whole_pin_merges_as_in_one_store_after_subsets_went_both_ways` in `test_copy_keeps_pasts.py`.
With the subsets in the other order, that seed shows [a known bug](undo_on_a_subset_misses_what_it_left_out.md).

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
