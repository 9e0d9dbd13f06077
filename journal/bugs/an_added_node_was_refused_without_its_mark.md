# An added node was refused without its mark

**Found by** a model that tested the journal and the map.

**It showed** as advice to empty a good disk, once files that can be made again were deleted.

**Cause.** Only the node's own files could vouch for it.

**Fix.** It waits for the cluster's map, and runs if that has admitted it.

**Test.** `tests/cluster/node/test_who_a_node_is.py`.
