# An old majority that grew displaced the intact journal

**Found by** the model that built the journals' ancestry, by reading.

**It showed** in the simulator: two of three ran on old disks and changed the voters, and the third then set its journal aside as stale.

**Cause.** Lacking a change of voters was taken for proof of being stale.

**Fix.** A member gives way only if [some member went from the other history to its own](../ancestry-of-journals.md#which-of-two-histories-is-the-stale-one). Otherwise it waits for an operator.

**Test.** `test_nor_one_that_grows_until_its_old_disks_look_like_a_minority`, and the `OldMajority` storms.
