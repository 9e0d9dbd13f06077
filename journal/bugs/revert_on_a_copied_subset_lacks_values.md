# A revert on a copied subset brings a row without its values (open)

**Found by** the search in `tests/client/admin/two_stores.py`, with two subsets at first (seed 20).

**It shows** when a removal is reverted on a branch of a copied subset that had left the row out. The row comes without its values. One store refuses that.

**Cause.** The refusal finds those values in the subset's source, and the copy has none.

**Why it is open.** It happens between copies, so `copy` cannot refuse it, and that source is what a copy of a subset leaves behind.

**Tried.** The engine also looked for the values in the reverted commit's parent. That passed the test, but refused reverts on a branch that never had the row, which one store allows. It was not kept.

**Test.** The last expected failure in `tests/client/admin/test_copy_of_reverts.py`.
