# A node whose data folder is deleted never catches up

**Found by** a model that tested the cluster's newest fixes.

**It showed** after `rm -rf` of one running node's folder, of three. Its journal exited again and again, and `spare_failures` stayed 0 until a restart. In 0.7.0 it was whole again in seconds. [The script](scripts/node_whose_folder_is_deleted_never_catches_up.py) shows it.

**Cause.** A deleted folder now counts as moved, so the node's processes sync nothing. Its supervisor lives on, and gives each new one the same anchor.

**Fix.** In part: `status` now says that the node waits for a restart, and why. It does not restart by itself, since it cannot tell a deletion from [a move to another disk](writes_are_lost_after_a_running_nodes_data_moves_to_another_disk.md). By reasoning, nodes that are moved in turn would each catch up in the old place, and all later writes would be lost when they start on the copies. An exit would do the same under systemd.

**Test.** `test_a_node_whose_folder_is_deleted_says_that_it_needs_a_restart`. The wait itself has no expected failure.
