# A copied subset detached the keys of rows that were imported again

**Found by** a model that tested the changes to `copy`.

**How it showed.** A laptop's branch began at a subset, and imported the corpus again. Copied back and merged, it took the lab's keys from those rows. No release had this.

**Cause.** The twin was narrowed to the ids that the pin had, so it kept rows that the subset had left out. Their keys, which the pin lacked, were then detached, since `history` called them superseded.

**Fix.** The twin keeps only the ids that pass every subset on some way to the pin. A row that was left out and imported again is new there, as in one store. It costs a scan of each subset's ids. Mending `history` alone would not do: a value that was really replaced before the subset would mislead the copy too.

**Test.** `test_a_row_that_was_left_out_and_imported_again_keeps_its_keys` in `tests/client/admin/test_copy_loses_nothing.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
