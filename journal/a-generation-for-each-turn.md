# A generation for each turn

**Problem.** Hosts [took turns](a-folder-on-two-hosts.md) on one set of SQLite files. So a turn could pass only on evidence that its holder was dead: signals, locks, hidden files, boot times.
That was 476 lines, and 0.6.0 still listed two losses and a stall. [A paused writer](bugs/paused_opener_deletes_another_hosts_wal.md) whose turn an operator had deleted erased other hosts' writes. [A slow `tar`](bugs/slow_copy_of_a_shared_folder_destroys_its_refs.md) damaged the refs. A dead host held up the others until someone acted.
A write to a copy by `cp -al` damaged the original, which no page listed.

All have one cause: two writers that share no locks or cache use files of the same name.

## Options

Only the last was built. The others fell to an argument.

| option | why not |
| --- | --- |
| Refuse to write on a shared file system | The README's example would fail in an NFS home, as would a backup to one. |
| One host writes, and a command changes the host | That command must be safe against the old host's paused writer, so it needs all of the last option. So does a reboot, which looks like a paused clone. Containers would need the command at every start. |
| A file for each commit | It is right with no turns, but is a second ref store, with its own compaction, and conversions when a folder moves. |
| Check that no later generation exists | Old generations must be deleted, and then a paused process can make one of them again. |
| Put the revision in the baton's name, and rename at each commit | It needs no closed state. But a writer that is killed between its commit and its rename stops read-only readers, at any commit and not just at a change of host. |
| **A generation for each turn, and one baton** | Chosen. [The internals](../docs/internals/folder.md#hosts) have the steps. |

Once a turn can be taken safely, nothing needs to know whether its holder lives. Host names, machine ids, witnesses, renewals and the idle thread all went, and no user has a new step.
A hard link is one more reason why a generation is not ours.

## Details that the argument needed

- `utime` or `stat` of the baton proves nothing on NFS, which goes by handles and caches names. `rmdir` goes to the server by name, and changes nothing if the folder has a file.
- A failed copy must reopen the old generation, or a full disk would stop all reads. With the old name back, a paused rival could publish an old copy. So every rename raises a number.
- Deleting another host's `-shm` could kill its paused process with `SIGBUS`. So that file stays for a day. This is reasoned, not seen.

## Cost

- A change of host copies the refs, and needs room for that. [A ballast holds it](bugs/only_one_host_can_collect_a_full_shared_disk.md).
- `refs.sqlite` is no longer the metadata of such a folder.
- A host that is killed between its two renames [stopped readers with no right to write](bugs/host_killed_in_a_change_of_turn_stops_readers.md), until 0.8.0.
- Two copies of one running virtual machine have the same boot id and mount. They would share a generation, as they shared a turn before.

## Tests

`tests/storage/test_hosts.py` stops a writer at each of its calls to the disk and to SQLite in turn, while two other hosts take three turns. It then requires that nothing which anyone had read changes, unless the write was acknowledged.
A seeded test does the same with four hosts and random pauses. Both run on one disk and through a `bindfs` mount for each host, and both fail without the look at the baton after a write.
None of this has run on a real NFS or Lustre.

## The protocol's finer steps, as of 0.9.0

SQLite's writers must share locks and memory, so they must share a **view**: a kernel's boot and a mount, or any access to a local disk.
Each view that writes has a **generation** of the refs to itself (`turns.py`). The first is `refs.sqlite`, and belongs to the local disk. Later ones are folders in `refs.turns/`.

One folder there, the **baton**, is named `NUMBER.STATE.GENERATION`. It changes only by a rename, which one process wins. The number rises each time, so no name returns. To take the turn, a process:

1. renames the baton to `closed`;
2. copies that generation, as a reader does, into a new folder whose name has the revision that it saw first, and syncs it;
3. renames the baton to `open` with the new generation, or with the old one if the copy failed;
4. deletes the earlier generations. Another view's index stays for a day, since a paused process may have it mapped.

A writer looks by an `rmdir` of the baton, which the server itself must refuse. A reader of a copy lists the folder. It may also answer under the same closed name, if every new folder names the revision that it read, or a later one.

A process leaves each turn that it sees begin alone for a second, only to keep busy hosts from starving.

A main file with two hard links belongs to no view. So after `cp -al`, each folder starts a generation of its own.

Before the first generation is copied, `writer/lock` becomes a plain file. Releases up to 0.6.0 keep their turn in a folder of that name, and acknowledge nothing without it.
