# A new address made a new machine

**Found by** a model that tested the journal and the map.

**It showed** as a node that refused its own folder.

**Cause.** An entry with no `name` takes its id from its host.

**Fix.** Such an entry stands for the machine of the map that the file no longer lists.

**Test.** `tests/cluster/node/test_who_a_node_is.py`.
