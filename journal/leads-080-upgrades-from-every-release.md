# Testing upgrades from every release before 0.8.0

A model that had written none of the code tested upgrades and the operator's tools for about an hour, on a loaded machine. No store was over 100 MB.

## What it found

- [`status` allows a failure beside a node that needs a restart.](bugs/status_allows_a_failure_beside_a_node_that_needs_a_restart.md)
- [A journal confirms writes after its folder has moved to another disk.](bugs/journal_confirms_writes_after_its_folder_has_moved.md)
- [A move by hard links passes for a deletion.](bugs/move_by_hard_links_passes_for_a_deletion.md)

## Upgrades

Each release wrote a random history, and noted its refs, commits and answers. For each head and eight other commits it also noted the digest, the rows and up to five shuffles. The new code compared those, replayed the op ids, and ran `gc` and `check`. Nothing differed.

| what was upgraded | 0.3.0 | 0.4.0 | 0.5.0 | 0.6.0 | 0.7.0 |
| --- | --- | --- | --- | --- | --- |
| A folder | same | same | same | same | same |
| A folder whose first write or `gc` is killed, at 15 system calls in turn, with three heads compared | same | same | same | same | same |
| A folder's backup: read, restored elsewhere, continued, and restored in place | none | same | same | same | same |
| A folder after that release was killed in `gc`, a backup or a restore, with one head compared | same, 6 runs | same, 15 | same, 15 | same, 15 | same, 15 |
| A cluster that is killed five times while or just after it upgrades, and then loses a minority | same, 3 nodes | same, 3 | same, 3 | same, 5 | same, grown to 5 |
| That cluster's old backup, continued | none | same | same | same | same |

Under 0.7.0, that cluster had added three nodes, retired one and replaced one. The kills dropped no unsynced writes.

These also held, once each:

- All releases wrote to one folder in turn, and 0.7.0 and 0.8.0 then alternated on it and on its backup.
- A node of 0.7.0 with TLS was upgraded in the middle of a restore. The restore ended, three nodes were added, and the founder retired.
- Clusters of 0.6.0 in the middle of adding or retiring a machine refused the upgrade. One upgraded with its old file, and the other once 0.6.0 had run again.

## What else held

| story | runs |
| --- | --- |
| An upgraded cluster has 4 to 7 minutes of random `add`, `retire`, `replace`, kills, emptied disks, `recover --without`, `gc` and backups, beside a writer. All 330 merges were there. | 3 |
| A grown cluster loses two journals of three, is salvaged, and replaces a node. | 1 |
| A running node whose folder was deleted is retired. | 1 |
| Random histories of links, subsets, collections and restores are absorbed. Without the sources, every commit reads the same in the store, its backup and a restore. | 14 |

## Leads

- Seen: `cluster start` of a retiring node that no longer votes waits two minutes and fails, if the cluster is waiting for an operator.
- Seen: when 0.6.0's nodes refuse an upgrade in the middle of a change, its newcomer is marked for 0.8.0 all the same, and 0.6.0 no longer starts it.
- Seen once, on starved cores: `status` called three running nodes of six down.
- Seen once: during `gc`, a move said that an object "cannot be read without" two dead nodes. It ended, and `check` was clean.
- Not tried: buckets, power cuts, declared zones, and old stores with parked refs.
