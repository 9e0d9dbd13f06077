# A copied subset overwrote a row that it had left out

**Found by** a model that tested the changes to `copy`.

**How it showed.** A branch from a subset imported another row under an id that was left out. Copied back, it replaced the lab's row, where one store gives a `Conflict`. No release had this.

**Cause.** The twin kept the lab's row, and the copy took `history`'s `superseded` for leave to replace it.

**Fix.** See [the keys that were detached](copied_subset_detaches_the_keys_of_rows_imported_again.md).

**Test.** `test_another_row_under_an_id_that_was_left_out_is_a_rival` in `tests/client/admin/test_copy_loses_nothing.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
