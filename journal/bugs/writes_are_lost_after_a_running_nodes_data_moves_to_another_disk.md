# Writes are lost after a running node's data moves to another disk

**Found by** a model that tested the operator's tools.

**It showed** on a cluster of one node. `mv` takes only its data folder to another file system, and `data` is edited to match. Ten more writes are acknowledged before the restart. Then 1 row of 11 is there, and `check` is clean. A move within the file system loses nothing.

**Cause.** [The earlier fix](writes_are_lost_after_a_running_cluster_moves_to_another_disk.md) takes a deleted folder for a moved one only if the secrets have gone too. So the node makes its folder again, and confirms writes there.

**Fix.** A node makes no new file durable once its folder has been copied, and then deleted or emptied. It must be restarted, as its log says. Writes during the move itself are still lost: [what was tried](../moves-and-deletions.md#writes-during-the-move).

**Test.** `tests/cluster/node/test_moved_data.py`, and `scripts/writes_are_lost_after_a_running_cluster_moves_to_another_disk.py --data`.
