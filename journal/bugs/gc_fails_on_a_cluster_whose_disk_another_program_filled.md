# `gc` fails on a cluster whose disk another program has filled

**Found by** a model that recorded loads on the core.

**It showed** with one node, and with three on one machine. Another program took the last free block, while 40 MiB of a deleted branch awaited collection. `gc` failed after 68 to 98 s with "the refs have no leader that this node can reach", and reads failed too. No error named the disk. The manual says that a collection works when a disk runs out, and a folder's does. With 4 MiB left, both work. Nothing is lost, and the store serves again once something else is deleted. 0.7.0 fails too.

**Cause.** A node's reserve is only room that objects leave free. The journal holds none of its own, so its next write fails, and its process exits and restarts for as long as the disk is full.

**Fix.** None yet.

**Test.** `tests/cluster/journal/test_filled_disk.py`, which is expected to fail, and [a script](scripts/gc_fails_on_a_cluster_whose_disk_another_program_filled.py).
