# A revert on a copied subset brings a row without its values (open)

**Found by** the search in `tests/client/admin/two_stores.py`, with two subsets at first (seed 20).

**It shows** when a removal is reverted on a branch of a copied subset that had left the row out. The row comes without its values. One store refuses that.

**Cause.** The refusal finds those values in the subset's source, and the copy has none.

**Why it is open.** No fix was tried. It happens between copies, and that source is what a copy of a subset leaves behind.

**Test.** The last expected failure in `tests/client/admin/test_copy_of_reverts.py`.
