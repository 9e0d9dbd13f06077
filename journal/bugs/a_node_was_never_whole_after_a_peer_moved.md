# A node was never whole after a peer moved

**Found by** a model that tested the journal and the map.

**It showed** as a founder that stayed `repairing`.

**Cause.** Its follower kept each peer's first address.

**Fix.** It looks the address up for each page.

**Test.** `test_a_node_becomes_whole_though_a_peer_has_moved_since_it_started`.
