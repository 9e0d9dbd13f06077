# A copy drops the second withdrawal of a sample

**Found by** a model that tested the latest fixes of copies.

**It showed** when two stores had each withdrawn a sample, and one had copied its withdrawal and then reverted it. Merging the other's next pin left the sample there, with no warning, and a copy back then restored it in the other store too. One store takes it away. 0.7.0 has the bug too.

**Cause.** A copy asks only whether an id is withdrawn in the shared pin, and not by which withdrawals.

**Fix.** The sender lists the names of the pin's withdrawals, and of those in each shared pin whose twin knows the id. An id with a new one is withdrawn again. The receiver is asked the same of the copy's branch, so a rerun adds none. A first try read two histories for each withdrawn id, and was not kept.

The second withdrawal finds no row, so a merge with a revert of the first is a `Conflict`, where one store takes the sample. To do the same would send the name of a row that the receiver may never have had.

**Test.** `test_a_second_withdrawal_arrives_after_the_first_is_reverted` and the two after it, and `scripts/copy_drops_a_second_withdrawal.py`.
