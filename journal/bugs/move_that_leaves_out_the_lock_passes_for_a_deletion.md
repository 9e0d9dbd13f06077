# A move that leaves out the lock passes for a deletion

**Found by** a model that tested the fixes of the cluster.

**It showed** on a cluster of one node. `tar --exclude=lock` and `rm -r` move its data folder while it runs. Eight writes are confirmed from 3 s afterwards, and all are gone once it starts on the new folder. 0.7.0 loses them too. `667260e5` refused them.

**Cause.** `Anchor` watches only `lock`, which is the file that a copy is likeliest to leave out. So the node makes its folder again, and goes on there.

**Fix.** None yet.

**Test.** [The script](scripts/move_that_leaves_out_the_lock_passes_for_a_deletion.py).
