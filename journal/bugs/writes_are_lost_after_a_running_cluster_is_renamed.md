# Writes are lost after a running cluster's folder is renamed

**Found by** a model that tested the operator's tools.

**The promise.** An acknowledged write is saved, and `cluster down` stops every node.

**How it shows.** With no fault, on one node or three. Rename the folder of a running cluster. `cluster down NEW` and `cluster up NEW` both succeed, and writes are acknowledged. After the next real restart, 1 row of 11 is there, and `check` is clean. The later files lie under the old name, which the nodes made again.

**Cause.** There are three.

- A node whose folder has gone makes it again, and serves on. Nothing in the renamed one shows that it is now stale.
- `Local.is_running` knows a node by its cluster file's path. So `down` stops nothing, and says nothing.
- `up` takes the old processes for its own, [as it does for a copy](cluster_up_of_a_copy_gives_the_running_original.md).

**Script.** `scripts/writes_are_lost_after_a_running_cluster_is_renamed.py`.

**Fix.** The supervisor keeps the data folder open. Once that has moved, `sync_folder` fails in all the node's processes, so no new file is confirmed. `down` knows a node by its log too, and `up` restarts one that was started under the old name.

**Test.** `tests/cluster/node/test_folders_of_operators.py`.
