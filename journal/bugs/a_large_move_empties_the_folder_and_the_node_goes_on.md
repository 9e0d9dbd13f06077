# A node goes on in a folder that a move has only emptied

**Found by** the model that fixed the deleted folder, by reading.

**It showed** on a cluster of one node, after `mv DATA/* NEW`, or `mv DATA NEW` with 200,000 files, which ends in "Directory not empty". Three more writes were confirmed, and on the new disk 1 row of 4 was there.

**Cause.** Only the deletion of the folder itself counted as a move. The node had made its files again before `mv` could delete it.

**Fix.** A folder whose `lock` [was opened and is gone](../moves-and-deletions.md) has moved too. Both runs now refuse those writes.

**Test.** `test_nor_in_one_that_a_move_has_only_emptied`, and `test_a_member_confirms_nothing_once_a_move_has_taken_the_lock_though_its_journal_is_in_place`.
