# Two nodes on one data folder lose writes

**Found by** a model that tested the operator's tools.

**The promise.** An acknowledged write is saved, and a node refuses a folder that is not its own.

**How it shows.** Change the port of a cluster's only node, and start it while its earlier process runs. Both serve, and acknowledge writes. Once both have stopped, the node "cannot reach the refs", and none of 21 rows can be read.

Two other ways were each seen once:

- Three new nodes with the same `data`, as on a shared file system, found a cluster and acknowledge writes. At the next start each refuses the folder for the others' marks.
- Delete a running cluster's folder, and run `cluster up` there again. The old node writes its journal into the new cluster, which then has the old refs with no objects.

**Cause.** Nothing locks a data folder. Only the ports keep a second process out, and the mark is read once, before any is written.

**Script.** `scripts/two_nodes_on_one_data_folder_lose_writes.py`.

**Fix.** A node holds a lock on the file `lock` in its folder. If that file is deleted, it locks a new one within 0.5 s, or exits if another node came first.

**Test.** `tests/cluster/node/test_who_a_node_is.py`.
