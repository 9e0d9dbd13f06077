# One retyped column had every whole pin refused after two subsets

**Found by** a model that tested the changes to `copy`. No release had it: it came with the corrections to other subsets.

**It showed** when a row column took another type between two subsets that were sent, and a row of the first was corrected. No later pin could be copied.

**Cause.** The corrections are repeated on the first subset's copy, which keeps the column in its old type. Declaring the new one failed.

**Fix.** That branch declares nothing and leaves out null columns, since the copy that it is merged into has them all. If a corrected row has a value of the new type, the corrected samples' whole histories are repeated on an empty branch, which reads the whole log.

**Test.** `test_a_subset_is_corrected_though_a_column_took_another_type` in `tests/client/admin/test_copy_finds_twins.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
