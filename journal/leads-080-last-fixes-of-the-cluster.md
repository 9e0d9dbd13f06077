# Leads from testing the last fixes of the cluster

A model tested these on real processes. None of them lost a write or gave a wrong answer.

- Three nodes under a recorded load: 12 kills and power cuts, some with an old or empty disk, in 4,846 calls.
- One node upgraded from 0.7.0, with its disk filled and freed. A journal that was put back was noticed, also after another restart.
- `rsync`, `tar`, `du`, `cp -al`, reading every file, `chmod`, `chown` and `backup` stopped no node under load, on ext4, overlayfs or bindfs.
- Damage in every fragment or copy, on three and five nodes, was read rightly and mended, whether a read or `check` came first.

## Not followed

- A member whose disk is full when it first makes `high-water`, as at an upgrade, confirms writes with that file empty. A journal that is put back just then should go unnoticed.
- A move by a snapshot of the disk should pass for a deletion, as [one that leaves out the lock](bugs/move_that_leaves_out_the_lock_passes_for_a_deletion.md) did.
- After any reader of every file, deleting `lock` alone stops a node until it is restarted. `status` says so.
- A node whose cluster's folder is renamed makes the old folder again. So `mv` back puts the true folder inside that one, where `cluster down` does not find the node.
- A suspension was not tried beside a member whose clock is set back by as much.
