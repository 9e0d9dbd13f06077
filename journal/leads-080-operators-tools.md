# Testing the operator's tools before 0.8.0

A model that had written none of the code tested upgrades, backups, links and changes of machines for an hour, on a loaded machine.

## What it found

- [A move fills a disk that is not the node's alone, and writes stop.](bugs/move_fills_a_disk_that_is_not_the_nodes_alone.md)
- [An upgrade parts five zones that 0.7.0 was given.](bugs/upgrade_parts_five_zones_that_070_was_given.md)
- [The links of a commit that is gone stop `check` and `restore`.](bugs/links_of_a_commit_that_is_gone_stop_check_and_restore.md)
- [A dead machine cannot be replaced after an upgrade from 0.4.0.](bugs/dead_machine_cannot_be_replaced_after_an_upgrade.md)
- [An export keeps a redacted name in Hindi.](bugs/export_keeps_a_redacted_name_in_hindi.md)
- [The op id of a subset with a long number no longer replays.](bugs/op_id_of_a_subset_with_a_long_number_no_longer_replays.md)

## What held

| story | runs |
| --- | --- |
| A cluster of each earlier release is upgraded, one in declared zones, and a backup of 0.7.0 is restored. Each then has four changes of machines and backups, beside writes and `gc`, and a kill of all nodes. | 6 |
| A cluster that grew under 0.7.0 is killed during its upgrade, put back, and upgraded again. It has a dead leader, an old disk, a move under way or an earlier salvage. | 4 |
| Separate machines with stale files are upgraded, while a retired and a replaced one start first. | 1 |
| A folder of each earlier release keeps its digests, and from 0.4.0 its shuffles. | 5 |
| A node retires with a read-only, failed, full or hung disk. | 4 |
| A machine is added beside a read-only or hung disk. | 3 |
| With 1 GB, three nodes grow to five. One is replaced and one retired in mid-move, and then a dead one is retired. | 1 |
| A move that holds on to damaged audio ends by `accept-loss`, or by importing the clips. | 2 |
| A restore, backups, `gc` and `check` run beside a dead machine of five. | 1 |
| A linked clip of 300 MiB is absorbed, backed up, restored and exported. | 1 |

## Leads

- Seen: 0.7.0 still writes to a folder after 0.8.0 has.
- Seen: a backup or restore that is first made with umask 022 or 077 shuts teammates out, even in a folder that was made for the team.
- Seen: an import that mends a dead link says that the clip "had to be cut, converted or unpacked".
- By reading: only the first machine calls the roll. If it alone cannot read the refs, a move may never end.
- By reading: a store made with umask 007 cannot be backed up to a team's folder of mode 2775 that root owns.
- Not tried: slow disks, buckets, a lack of inodes, power cuts that drop unsynced writes, and backups while a dead machine may have last copies.
