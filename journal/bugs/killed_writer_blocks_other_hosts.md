# A killed writer blocked other hosts

**Ended** by [a generation for each turn](../a-generation-for-each-turn.md). The rest of this page describes 0.6.0, and its tests.

**Found by** a model that tested the store for hangs. 0.5.0 has it.

**How it showed.** After a writer of a shared folder was killed in its turn, another host's write timed out.

**Cause.** That host could not tell a killed writer from a paused one, which would wake and write its cached pages.

**Fix.** A writer deletes a file that it keeps open. An NFS client, or a FUSE one that works by paths, hides that file and deletes it at the last close. So the writer's own kernel reports its death, by emptying a folder on the server (`storage/witnesses.py`).
Another host that finds that folder empty [removes the writer's file](../../docs/internals/folder.md#hosts), and [replaces nothing](killed_writer_locks_the_owner_out_of_a_shared_folder.md). A pause, a cut link or a wrong clock leaves the file in place.

**Cost,** only on a shared file system. A turn takes about ten more calls to the server.

**Open in 0.6.0.** Nothing reports the death of a whole host, nor of a process on a file system that hides no files, nor of one that is killed in the moment of taking its turn. The wait then ends at the timeout, with the holder's name and what to delete.

| not built | why |
| --- | --- |
| Taking a free lock for a death | `nolock`, `localflock` and most FUSE mounts keep locks to themselves, and NFS frees those of a client that is merely cut off. |
| Displacing any holder that is silent for 10 s | It may wake. A third host could then read its last commit just before the new files drop that. And a FUSE client that works by paths gives the old and the new file one cache, so it might spoil what its own host writes next. |
| [Refs that need no turns](../a-folder-on-two-hosts.md#options) | They would end it, but are a new format. |

That last danger is also there for a [paused clone](paused_clone_loses_acknowledged_writes.md). On `bindfs`, a second process of its host did meet its lock on the new file. With pauses in a commit and in a checkpoint, eight runs lost nothing.

**Wrong guess.** That no file system shows a death to another host. Only locks had been considered.

**Tests.** `test_a_writer_keeps_its_turn_while_it_is_paused_and_loses_it_once_it_is_killed` and those after it, of which one is an expected failure, in `tests/storage/test_hosts.py`. They use `bindfs`. None has run on a real NFS.
