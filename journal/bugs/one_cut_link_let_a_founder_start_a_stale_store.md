# One cut link let a founder start a stale store

**Found by** a model that tested the journal and the map.

**It showed** as two leaders, and a lost write, though a follower reached the founder. Likewise an emptied founder waited if its file named no living node.

**Cause.** Only the leader told a member anything, and nodes only asked for maps.

**Fix.** Every node sends its map to those that know only earlier voters.

**Test.** `test_each_node_tells_the_others_of_later_voters`.
