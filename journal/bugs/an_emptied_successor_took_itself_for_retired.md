# An emptied successor took itself for retired

**Found by** a model that tested the journal and the map.

**It showed** as a node that exited at each start, and held up a cold start.

**Cause.** It marked its folder with its forerunner's id before it took its own.

**Fix.** No folder is marked with a retired id.

**Test.** `tests/cluster/node/test_who_a_node_is.py`.
