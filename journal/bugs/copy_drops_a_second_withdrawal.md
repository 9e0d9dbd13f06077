# A copy drops the second withdrawal of a sample

**Found by** a model that tested the latest fixes of copies.

**It showed** when two stores had each withdrawn a sample, and one had copied its withdrawal and then reverted it. Merging the other's next pin left the sample there, with no warning, and a copy back then restored it in the other store too. One store takes it away. 0.7.0 has the bug too.

**Cause.** A copy asks only whether an id is withdrawn in the shared pin, and not by which withdrawals.

**Fix.** None yet. One try removed the id again if its history in the pin had a removal that the shared pin lacked. The first merge then gave a `Conflict`, which is safe. It was not kept: it reads two histories for every id ever withdrawn, at every copy, and there was no time to test it on removals that come home. Asking only about the ids that commits since the shared pin removed is left to try.

**Test.** `test_a_second_withdrawal_arrives_after_the_first_is_reverted`, an expected failure, and `scripts/copy_drops_a_second_withdrawal.py`.
