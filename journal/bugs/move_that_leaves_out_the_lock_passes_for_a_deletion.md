# A move that leaves out the lock passes for a deletion

**Found by** a model that tested the fixes of the cluster.

**It showed** on a cluster of one node. `tar --exclude=lock` and `rm -r` move its data folder while it runs. Eight writes are confirmed from 3 s afterwards, and all are gone once it starts on the new folder. 0.7.0 loses them too. `667260e5` refused them.

**Cause.** `Anchor` watches only `lock`, which is the file that a copy is likeliest to leave out. So the node makes its folder again, and goes on there.

**Fix.** No watch can see every copy. So a node makes its folder again [only if the cluster could lose its disk](../moves-and-deletions.md), and no other has done so since its own start.

**Test.** `test_a_folder_is_made_again_only_if_an_unseen_copy_would_cost_nothing`, the two tests beside it, and [the script](scripts/move_that_leaves_out_the_lock_passes_for_a_deletion.py).
