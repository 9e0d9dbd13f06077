# `add` and `replace` move a node's disk aside

**Found by** a model that tested the operator's tools.

**It showed** on one machine with a disk for each node. If `DIR/node4` is a link to an empty disk, `cluster add --nodes 1` renames the link to `node4.replaced-TIME`, puts the data on `DIR`'s own disk, and says nothing. Two such nodes then fail together. If the disk is mounted there, or under a node that is to be replaced, each run fails with "Device or resource busy", after the change was recorded. After such a `replace`, `cluster up` fails too. 0.7.0 also moves the link.

**Cause.** `Local.start_new` renames any data folder that lacks the new node's mark, even an empty one, a link or a mount point.

**Fix.** A link or a mount stays. A forerunner's files move into `NAME.replaced-TIME` on that disk, its mark last, and the command says so. Other files are left alone. If the disk refuses, a link is set aside as before, now with a note, and for a mount the command names the cause, and can be run again. The cost: the old files take room on the successor's disk until they are deleted, as a plain folder's do.

**Test.** `tests/cluster/node/test_folders_of_newcomers.py`, and `scripts/add_and_replace_move_a_nodes_disk_aside.py`.
