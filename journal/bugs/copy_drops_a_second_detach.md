# A copy drops the second detach of a value

**Found by** the model that fixed [the same for withdrawals](copy_drops_a_second_withdrawal.md), as it looked for that mistake elsewhere.

**It showed** when two stores had each detached a value, and one had copied its detach and then reverted it. Merging the other's next pin left the value there, with no warning. One store takes it away.

**Cause.** A copy went by the diff, and a value that both pins lack is in none.

**Fix.** The sender lists the values that are absent by segments which a shared pin lacks, and compares the names of their removals with that pin's. The copy detaches those with a new one again, which adds a removal for what the cell keeps out. Only to name them would have ended every copy with status 1 after both stores ran one `detach`. **Cost:** a later copy looks up the ids of each new detach once more.

**Test.** `test_so_does_a_second_detach_arrive`, and the one after it.
