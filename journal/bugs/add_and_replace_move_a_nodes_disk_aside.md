# `add` and `replace` move a node's disk aside

**Found by** a model that tested the operator's tools.

**It showed** on one machine with a disk for each node. If `DIR/node4` is a link to an empty disk, `cluster add --nodes 1` renames the link to `node4.replaced-TIME`, puts the data on `DIR`'s own disk, and says nothing. Two such nodes then fail together. If the disk is mounted there, or under a node that is to be replaced, each run fails with "Device or resource busy", after the change was recorded. After such a `replace`, `cluster up` fails too. 0.7.0 also moves the link.

**Cause.** `Local.start_new` renames any data folder that lacks the new node's mark, even an empty one, a link or a mount point.

**Fix.** None yet.

**Test.** `scripts/add_and_replace_move_a_nodes_disk_aside.py`.
