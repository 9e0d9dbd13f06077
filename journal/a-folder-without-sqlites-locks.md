# A folder without SQLite's locks

**Problem.** A folder lost writes whenever its program [read the store's own files](bugs/copying_an_open_store_loses_later_writes.md), and readers of a copy
[saw what never committed](bugs/read_only_reader_sees_a_pin_that_later_moves.md). [The internals](../docs/internals/folder.md) have the result. The other options fell to an argument, not a measurement.

## Locks that a `close` does not drop

| option | why not |
| --- | --- |
| Notice the deleted WAL, and reopen | A close in another thread can come in the middle of a commit or a read. |
| Swap SQLite's `fcntl` for one that takes descriptor locks | It changes every database in the caller's process, and some Pythons do not export SQLite's symbols. |
| SQLite in a child process | A round trip for each read, and a child for every loader's worker. |
| A shared lock for each read, against checkpoints | A paused checkpoint would stop all readers. |
| **Our own descriptor locks for writers, and reads that are checked afterwards** | Chosen. |

## What a copy may show

| option | why not |
| --- | --- |
| Make the next writer adopt any whole transaction that it finds | A copy would show it before its sync, and before local readers do. |
| Follow each commit with a second that vouches for it | After a kill between the two, a retry is answered from a record that copies lack. |
| Go by the WAL's index, and ask its lock whether it is live | Locks do not reach every host. |
| **Go by the index, and sync it before each acknowledgement** | Chosen. Without the sync, it would lag on another host and after a power cut. |

## Cost

Each commit has a second sync, outside the writing lock. Each read has three `stat` calls and two small reads. Writers wait for a checkpoint.

On a machine that was loaded far beyond its cores, the best of three medians for a one-row import went from 7.5 to 8.7 ms, and for a pin from 1.6 to 2.1. The runs differed by more than that.

## A trial

Four writers, two readers and two readers of copies shared one file for 70 s. Each had a thread that closed the three files without pause, checkpoints came every 40 pages, and a writer was killed each second.
In 8,281 commits and 55,000 reads, none was torn, went back, or showed a value that another did not.

## What users see, as of 0.9.0

Any number of processes may have a folder open, and may read or copy its files, also by hard links. A program follows a folder that is moved or replaced between its calls.
A writer that is paused in the middle of a commit holds up its host's other writers, and questions about a time after a branch's head. They raise `Unavailable` with its process id.
So does a call whose disk hangs. Its `timeout` counts from when the work last moved, and is at least 1 s; with 0 it waits 10 s. `gc` and `check` wait at least 75 s.

If an error names a damaged `-wal`, deleting `refs.sqlite-shm` gives up the damaged commit and all later ones, as with older metadata.

For a team, make the store with umask 002 in a folder of the team's group with the setgid bit, or later run `chgrp -R` and `chmod -R g+w` on it. Objects and locks then get the rights of the folders around them, whatever each user's umask.
The folder's owner must be in that group, unless the file system has POSIX access control lists.
Users other than the owner of both `refs.sqlite` and `objects/` keep their own index and enrichment leases, under `hedgerow-UID` in `TMPDIR`.

- **The metadata is in `refs.turns/`,** from the first write on a shared file system, or the first after a copy by hard links. `refs.sqlite` then only says so. Copy that folder only whole.
- **Each host keeps its own index,** under `hedgerow-UID` in `TMPDIR`. It can be deleted.

## The protocol, as of 0.9.0

`sqlite_files.py` relies on none of SQLite's locks. Its own locks belong to a descriptor (`F_OFD_SETLK`), and exclude SQLite's too.

| lock | held | without it |
| --- | --- | --- |
| SQLite's shared ranges of the main file and of `-shm` | While the file is open | Another process would delete the WAL, or reset its index. |
| Opening | To open or close | A process could join between another's look at the files and its recovery or deletion of them. |
| Writing | For a commit or a checkpoint | Two could write at once. Before 3.51.3, SQLite can also lose pages if the WAL starts again during a checkpoint. |

A read takes no lock of ours. It is repeated if a checkpoint began, or the WAL started again, while it ran. The fourth try takes the writing lock.

The WAL and its index get their rights before their names, so no kill leaves one that shuts other users out.

Each call, and each write again before it is acknowledged, opens the folder afresh if the three files' paths now name other inodes.

### What has committed

A writer that is killed in its sync leaves a whole transaction that the WAL's index does not count, and the next overwrites it.

A reader on another host, or with no right to write, reads a copy (`sqlite_copy.py`), and takes only as much of the WAL as the index counts.
So a writer syncs the index before it acknowledges or checkpoints. With no valid index, or if only releases before 0.6.0 have written, the reader takes the whole WAL, as a recovery would.

On a local disk, a read may show a transaction whose writer has yet to sync the index. If the power then fails, readers of a copy lack that transaction until a writer opens the folder on that host.

### Cached pages

A shared file system may keep a file's pages after another host has changed it. Linux drops them on request, but not those that are mapped, in a socket or being fetched.
So a reader of a copy reads with `O_DIRECT` (`cached_pages.py`). If a file is listed but not found, it has the name looked up again, by a call to `link` that always fails.
SQLite needs neither, since no other host ever writes the files that it opens.

### Failed syncs

After a failed sync, Linux keeps the pages and marks them clean. So the first process to open the folder writes any WAL that it finds again, before SQLite recovers from it.
A checkpoint waits for an instant with no readers, since SQLite does not sync a partial one. One that follows a failure writes the main file again.

### Earlier releases

The first write sets `user_version`, and adds a trigger that fails every commit of a release before 0.6.0, whose collector commits before it deletes.
The write that raises the format to 6 gives every row its checksum, and makes the second index. The new columns fail the commits of all later releases up to 0.8.0. A reader's seal raises no format.
If the refs move to a generation instead, the file that they leave gets the trigger first. No trigger reaches another host, so they do not move while a file without it is locked.

### Timeouts

The caller's thread watches the engine's (`folder/watch.py`). That gives up once a wait for objects or refs (`stalls.py`) has lasted for the timeout, or the engine's thread, or one that works on the index or the leases, has not run for as long.
The try is then cancelled, though a commit that it has begun may land.
