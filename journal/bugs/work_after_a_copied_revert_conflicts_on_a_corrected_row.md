# Work after a copied revert conflicts on a corrected row

**Found by** a model that tested links, copies, exports and `enrich`.

**Promise.** Work that saw a copied revert merges back cleanly.

**It shows** as a `Conflict` when the receiver writes the reverted value again, if the row's text was corrected after its first copy. The audio never changed. Release 0.7.0 does the same.

**Cause.** `LaterCopy._set` leaves the detach out for every row that is `revised`, to spare the values of earlier payloads, also where there is no earlier payload.

**Fix.** A detach can name one payload of each id, so the copy sends it for these rows too.

**Test.** `test_so_does_a_value_of_a_corrected_row`, in `tests/client/admin/test_copy_infers_nothing.py`. [The script](scripts/work_after_a_copied_revert_conflicts_on_a_corrected_row.py) first showed it.
