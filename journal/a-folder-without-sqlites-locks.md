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
A full folder can still be read, exported and backed up.
A writer that is paused in the middle of a commit holds up its host's other writers, and questions about a time after a branch's head. They raise `Unavailable` with its process id.
So does a call whose disk hangs. Its `timeout` counts from when the work last moved, and is at least 1 s; with 0 it waits 10 s. `gc` and `check` wait at least 75 s.

If it names the `-wal`, deleting `refs.sqlite-shm` gives up the damaged commit and all later ones, as with older metadata.

For a team, make the store with umask 002 in a folder of the team's group with the setgid bit, or later run `chgrp -R` and `chmod -R g+w` on it. Objects and locks then get the rights of the folders around them, whatever each user's umask.
The folder's owner must be in that group, unless the file system has POSIX access control lists.
Users other than the owner of both `refs.sqlite` and `objects/` keep their own index and enrichment leases, under `hedgerow-UID` in `TMPDIR`.

- **The metadata is in `refs.turns/`,** from the first write on such a file system, or the first after a copy by hard links. `refs.sqlite` then only says so. Copy that folder only whole.
- **Each host keeps its own index,** under `hedgerow-UID` in `TMPDIR`. It can be deleted.
