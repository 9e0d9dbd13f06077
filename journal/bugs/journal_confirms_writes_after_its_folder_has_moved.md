# A journal confirms writes after its folder has moved to another disk

**Found by** a model that tested the operator's tools.

**It showed** on a cluster of one node, after `mv` of its data folder had returned. In four runs of six, 2 to 124 branches were confirmed within about half a second, and lost. In the other two, the node had made files again, so `mv` ended with "Directory not empty". Every branch from then until the restart was confirmed and lost.

**Cause.** [The earlier fix](writes_are_lost_after_a_running_nodes_data_moves_to_another_disk.md) guards only `sync_folder`. The journal appends to its open, deleted file until `are_in_place` next looks. And a node that refills its folder while `mv` empties it keeps its anchor.

**Fix.** Before each acknowledgement, a member [checks that no move has taken `lock`](../moves-and-deletions.md). That is one `readlink` for each sync.

**Test.** `test_a_member_confirms_nothing_once_a_move_has_taken_the_lock_though_its_journal_is_in_place`, and [the script](scripts/journal_confirms_writes_after_its_folder_has_moved.py).
