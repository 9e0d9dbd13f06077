# A copy drops the second withdrawal of a sample

**Found by** a model that tested the latest fixes of copies.

**It showed** when two stores had each withdrawn a sample, and one had copied its withdrawal and then reverted it. Merging the other's next pin left the sample there, with no warning, and a copy back then restored it in the other store too. One store takes it away. 0.7.0 has the bug too.

**Cause.** A copy asks only whether an id is withdrawn in the shared pin, and not by which withdrawals.

**Fix.** None yet.

**Test.** `scripts/copy_drops_a_second_withdrawal.py`.
