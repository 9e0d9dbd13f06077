# A node whose data folder is deleted never catches up

**Found by** a model that tested the cluster's newest fixes.

**It showed** after `rm -rf` of one running node's folder, of three. Its journal exited again and again, and `spare_failures` stayed 0 until a restart. In 0.7.0 it was whole again in seconds. [The script](scripts/node_whose_folder_is_deleted_never_catches_up.py) shows it.

**Cause.** A deleted folder now counts as moved, so the node's processes sync nothing. Its supervisor lives on, and gives each new one the same anchor.

**Fix.** The supervisor [tells a deletion from a move](../moves-and-deletions.md), which opens the files first. After a plain deletion it ties its processes to the new folder, and none need restart. A folder that may have been copied since the node started still needs a restart, as `status` says.

**Test.** `test_a_running_node_whose_folder_is_deleted_catches_up`, and the script.
