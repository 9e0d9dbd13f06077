# Testing disks, upgrades and suspensions before 0.8.0

A model that had written none of the code tested the operator's tools for about an hour. Each machine had its own address and ext4.

## What it found

- [A salvage passes over journals that were mounted late.](bugs/salvage_passes_over_journals_that_were_mounted_late.md)
- [Writes are lost after a running cluster moves to another disk.](bugs/writes_are_lost_after_a_running_cluster_moves_to_another_disk.md)
- [A woken machine trusts a member whose clock it never read.](bugs/woken_machine_trusts_a_member_whose_clock_it_never_read.md)
- [`add` is refused beside a disk with no byte free.](bugs/add_is_refused_beside_a_disk_with_no_byte_free.md)
- [`add` and `replace` move a node's disk aside.](bugs/add_and_replace_move_a_nodes_disk_aside.md)

## What held

| story | runs |
| --- | --- |
| Random histories by 0.3.0 to 0.7.0 keep each commit's digest, shuffles and op id, in a folder. Their old backups read the same. | 6 |
| Clusters of 0.3.0, 0.4.0, 0.5.0 and 0.7.0 lose power six times as they upgrade, and then replace a machine. Two have a bucket. Two had grown, and were retiring a machine. | 5 |
| Machines change beside writes, `gc` and backups, with a small full disk, a zone of failed disks, disks that stall for seconds, a disk that fills or fails in mid-move, or two dead machines. | 5 |
| So they do with 2 GB in declared zones, on disks that are four fifths full. | 1 |
| A restore fills the disks. Machines are added and replaced, and the restore ends. | 1 |
| A machine is replaced after a restore, also into a bucket. | 2 |
| Two users and root write, collect and back up one folder, also on a full disk, and with the sticky bit. | 3 |
| A leader, or a machine with no vote, wakes after 3 to 12 s and refuses ended tokens. | 4 |

## Leads

- Seen: a power cut soon after a node of 0.5.0 became whole leaves `repair/whole` empty. The upgrade then says that the cluster file has other storage nodes, and every node exits. [That is fixed.](bugs/a_wiped_note_stops_an_upgrade.md)
- Seen: a first `backup` ends with "Made a new store in the folder".
- Seen: if a newcomer's disk fails before it votes, the move stays at "100% done" and waits for its journal "to catch up". Retiring it ends that.
- By reading: a journal that could not be read at the start, as for its owner or a passing error, is never read again either.
- By reading: whether five upgraded zones are parted depends on the leader's `repair/whole`, though `repair/` may be deleted.
- Not tried: a cluster of 0.6.0, a killed upgrade of a folder, slow reads, a disk that runs out of inodes, and a real virtual machine.
