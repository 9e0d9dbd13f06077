# A journal confirms writes after its folder has moved to another disk

**Found by** a model that tested the operator's tools.

**It showed** on a cluster of one node, after `mv` of its data folder had returned. In four runs of six, 2 to 124 branches were confirmed within about half a second, and lost. In the other two, the node had made files again, so `mv` ended with "Directory not empty". Every branch from then until the restart was confirmed and lost.

**Cause.** [The earlier fix](writes_are_lost_after_a_running_nodes_data_moves_to_another_disk.md) guards only `sync_folder`. The journal appends to its open, deleted file until `are_in_place` next looks. And a node that refills its folder while `mv` empties it keeps its anchor.

**Fix.** None yet.

**Test.** [The script](scripts/journal_confirms_writes_after_its_folder_has_moved.py).
