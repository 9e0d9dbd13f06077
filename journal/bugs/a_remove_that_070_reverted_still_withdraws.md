# A remove that 0.7.0 reverted still withdraws its id

**Found by** the model that fixed this for new reverts, and a model that tested old stores.

**It showed** after a `remove`, its revert by 0.6.0 or 0.7.0, and the revert of the import. The corrected import was refused as withdrawn.

**Cause.** Those releases left a reverted withdrawal in its cell, where it looks like one that `prefer` overruled.

**Fix.** `cells/old/reverts.py` asks the commits that revised such a cell, whenever it is ruled on. Asking only as the import is reverted would miss a revert that is merged in, or that 0.7.0 made. Other revised cells pay one search of their bytes. If the reverted commit was collected, the id stays withdrawn.

**Test.** `tests/format/test_stored_reverted_removals.py`, on stores of both releases.
