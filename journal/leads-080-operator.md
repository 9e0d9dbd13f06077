# Testing the operator's tools of 0.7.0

A model that had written none of the code tested backups, restores, upgrades, tokens and folders with several users. All stores were under 400 MB.

## What it found

- [Writes are lost after a running cluster's folder is renamed.](bugs/writes_are_lost_after_a_running_cluster_is_renamed.md)
- [Two nodes on one data folder lose writes.](bugs/two_nodes_on_one_data_folder_lose_writes.md)
- [`cluster up` of a copied folder gives the running original.](bugs/cluster_up_of_a_copy_gives_the_running_original.md)
- [A node cannot restart once root has changed the machines from its folder.](bugs/root_changes_machines_and_the_node_cannot_restart.md)
- [A backup opens a store whose files are private.](bugs/backup_opens_a_store_whose_files_are_private.md)
- [A killed teammate stops a folder for everyone else.](bugs/killed_teammate_stops_a_folder_for_everyone_else.md)
- [A teammate's mark keeps the others from copying a folder.](bugs/teammate_cannot_copy_a_folder_for_its_mark.md)
- [A stopped backup reports a mix-up.](bugs/stopped_backup_reports_a_mix_up.md)

## What held

- One store was restored from three nodes into five, and then into three, and kept one backup folder. Writes, forced deletes and `gc` ran beside the backups. Nodes were killed or paused 19 times, and 30 backups and 4 restores were killed. All 39 checks of sampled pins and op ids passed.
- Eight clusters of 0.3.0 to 0.6.0, of one to five nodes, were upgraded. In each, all nodes were killed four times. Some had a stale or emptied node. Digests, op ids and revocations were kept.
- About 1,400 kills or disk errors were placed at system calls of a folder's backup, restore, `accept-refs` and upgrading `gc`. Nothing was lost, and each rerun worked. These did not drop unsynced writes.
- Two users and root made 249 merges in a folder of 0.6.0, beside `gc`. A user with no right to write checked and backed it up 24 times.
- A backup answered 149 reads, checks, restores and further backups rightly, beside its own runs.
- Seven backups of 50,660 branches, some of them parked, and a restore into a cluster, kept every head.
- Once each: six kinds of token over TLS, after a killed restore; a cell of 300 MiB through restore and backup; `--salvage`, `accept-refs` and the backup's refusal; a copied cluster on other ports beside its original.

## Seen, with no script

- A backup with one damaged part of audio cannot be restored elsewhere, however often that is repeated. Restoring it in place, backing that up, and restoring the new backup works. No message says so.
- No token can be revoked while a restore is unfinished.
- `store.backup("~/x")` makes a folder named `~`.

## By reading

- One lost segment of rows or values that a pin holds stops every backup to a new folder, and a pin cannot be deleted.
- `refs.sqlite` has no checksums, so a restore would pass on a flipped bit in a name.
- Backups that were copied by hard links share `backup.lock`, whose rights also come from the umask.
- Without `cluster.json`, `cluster down` stops nothing, and succeeds. [Fixed](bugs/down_without_cluster_json_stops_nothing.md).
- A backup whose disk is lazily unmounted and then mounted again during a run may be called whole.

## Not tried

Restores into a bucket, power cuts in an upgrade, the expiry of tokens, the systemd unit, and team folders with the sticky bit.
