# Writes are lost after a running cluster moves to another disk

**Found by** a model that tested the operator's tools.

**It showed** with no fault, on one node and on three. `mv` takes the folder of a running cluster to another file system. `cluster down NEW` succeeds and stops nothing, and ten more writes are acknowledged. After a restart in the new place, 1 row of 11 is there, and `check` is clean. A move within the file system loses nothing.

**Cause.** Such a move copies and then deletes. `sync_folder` refuses a data folder that was renamed, but passes one that was deleted, so the nodes make theirs again under the old name. `Local.is_running` knows them neither by the cluster file's path nor by the copied log.

**Fix.** A deleted data folder [counts as moved](writes_are_lost_after_a_running_nodes_data_moves_to_another_disk.md). `down` also stops a described node whose cluster file has gone. What is acknowledged after `mv` has copied a file, and until the member sees it deleted, within a second, is in no copy.

**Test.** `tests/cluster/node/test_folders_of_operators.py`, and `scripts/writes_are_lost_after_a_running_cluster_moves_to_another_disk.py`.
