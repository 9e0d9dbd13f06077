# Garbage that was being kept passed for a loss

**Found by** a fault run on fifteen nodes, with seed 811.

**How it showed.** One object ended in three fragments at k = 4, and `spare_failures` stayed at 0.

**Cause.** `check` did not mend spared garbage, so a run that spoilt f fragments and then emptied a disk could ruin some. Keepers did not know that it had been collected. That run's disks are gone, so this is its likeliest cause, and not a proved one.

**Fix.** `check` has all that is stored mended. `published.is_garbage` knows what was collected, and garbage that nobody can read is deleted. The fault run no longer overlooks spoilt garbage, keeps its disks if it fails, and says whether a ref names what cannot be read.

**Test.** `tests/simulation/test_unreadable_garbage.py`.
