# Telling a moved data folder from a deleted one

**Problem.** `mv` to another disk copies a folder, and deletes it. A node that makes it again [confirms writes that the copy lacks](bugs/writes_are_lost_after_a_running_nodes_data_moves_to_another_disk.md). A node that does not [never catches up](bugs/node_whose_folder_is_deleted_never_catches_up.md) after `rm -rf`.

Only the first and the last option were built.

| option | why not, or why |
| --- | --- |
| Every deletion is a move | A plain deletion needs a restart. And a large move does not delete the folder at all, since the node has put a new file in it. |
| Restart by itself | Nodes that are moved in turn would each catch up in the old place, and later start on the copies. |
| The access time of a file | `noatime` and cloned files hide a copy. |
| A lease on a file | It delays or fails the reader. |
| **Watch `lock` for being opened** | No process of the node opens it twice, and neither do `rm`, `ls` or `du`. A copy does, since it has one byte and is new at each start. One by hard links leaves it another name instead, which we overlooked at first. |

So a folder has moved if `lock` is gone, and was opened or has another name. The node's processes see it go by a link in `/proc`, which they read before they sync a folder or acknowledge a batch. They then wait up to 2 s for the supervisor to judge, and to point the link at the new folder, or away.
At first the supervisor killed them instead, once it had seen the move. That left a fifth of a second in which commits were still confirmed.

We believed that this sees every copy, until one [left out `lock`](bugs/move_that_leaves_out_the_lock_passes_for_a_deletion.md). So the watch is no longer all that safety rests on. A node goes on only if the cluster could lose its disk, most voters answer, and none that answers has lost its own folder since its start. Its copy is then at worst one old disk.

**Its cost.** An only node needs a restart after any deletion of its folder or `lock`, and so does a second node before the first has had one. A node whose folder was copied for any reason, and is deleted or emptied before the node's next start, needs a restart. So does one whose folder is deleted on a shared file system, or along with its secrets, or with no inotify instance left.

## Writes during the move

These are lost if the node is the only one, or if most are moved at once. `mv` lists a folder, and never copies a file that is made there later. Until then it has done only what `ls -R` does. It deletes that file afterwards, however much later. So a node must refuse writes for good after any listing, or keep its data in a second place that it was not given, or make `mv` fail.

The last was tried with GNU `mv` 9.1, as root. It deletes nothing if it cannot copy everything.

| in the folder | `mv` | `cp -a` |
| --- | --- | --- |
| A file of mode 0, a socket or a FIFO | moves it | copies it |
| A path of 5,000 bytes | fails, and deletes nothing | fails |

The long path would work, but fails every copy too, and stays after a crash. So the folder of a dead node could be neither copied nor moved, just when that matters. It was not built.
