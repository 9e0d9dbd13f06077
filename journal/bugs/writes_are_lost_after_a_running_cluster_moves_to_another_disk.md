# Writes are lost after a running cluster moves to another disk

**Found by** a model that tested the operator's tools.

**It showed** with no fault, on one node and on three. `mv` takes the folder of a running cluster to another file system. `cluster down NEW` succeeds and stops nothing, and ten more writes are acknowledged. After a restart in the new place, 1 row of 11 is there, and `check` is clean. A move within the file system loses nothing.

**Cause.** Such a move copies and then deletes. `sync_folder` refuses a data folder that was renamed, but passes one that was deleted, so the nodes make theirs again under the old name. `Local.is_running` knows them neither by the cluster file's path nor by the copied log.

**Fix.** None yet.

**Test.** `scripts/writes_are_lost_after_a_running_cluster_moves_to_another_disk.py`.
