# Without `cluster.json`, `down` stopped nothing

**Found by** a model that tested the operator's tools, by reading.

**It showed** as a `down` that succeeded beside running nodes, and an `up` that recorded the wrong processes.

**Cause.** Only that file had their ids.

**Fix.** Without it, they are found by the logs that they write to.

**Test.** `tests/cluster/node/test_folders_of_operators.py`.
