# A folder on two hosts

The lock below was replaced by [a generation for each turn](a-generation-for-each-turn.md). The readers stand.

**Problem.** A folder's refs are in SQLite, in WAL mode, whose writers coordinate through locks and a mapped file. Two clients
of a file server share neither. We mounted one folder twice with `bindfs`, which gives each mount its own pages and locks, and
imported 20 rows through each at once. All 40 were acknowledged. In three runs, 19, 20 and 3 survived. A reader with no right to write
could not open a folder at all, since every process opened `refs.lock` for writing.

## Options

Only the last was built. The others fell to an argument, not a measurement.

| option | why not |
| --- | --- |
| SQLite's rollback journal, which needs only locks | Locks stay on the client with `nolock`, `localflock` and most FUSE mounts, and nothing tells us so. |
| A lease that lapses | A paused writer wakes and writes its cached pages. Nothing can fence it. |
| Write the host's name in the folder, and refuse others | Two mounts on one host have separate caches too, and containers on one mount have different names. It would also stop training on many hosts. |
| A file for each commit, made with `link`, in place of SQLite | It is right for any number of writers, and needs no step after a kill. But it is a new ref store, with its own compaction and stale look-ups. It is the one to try if turns prove too coarse. |
| **Hosts take turns, and readers copy** | Chosen. All 40 survived in each of three runs. The second host finished after 3 s, against 1.4. |

## The lock

What must be shared is a *view*: a kernel's boot and a mount's device number, or any access to a local disk. Each writing process
has a file in `writer/lock/VIEW/`. A view takes the lock by renaming a prepared folder onto `lock`, which the server refuses unless that is empty.
So taking, joining and leaving each rest on one atomic call, and none on a listing.

A holder's file is removed by others only on evidence:

- Its process is gone, and it ran on this kernel.
- It was on a local disk, and that disk is now on another kernel.
- It is from an earlier boot of this host. Cloned machines share a name and a machine id, so the file must also have gone 3 s without renewal.
- The folder is a copy: both the inode and the change time of `writer/origin` differ, and again 3 s have passed. The inode alone
  would not do, since some FUSE file systems number files afresh for each mount.

The cost is that a writer killed during its turn blocks other hosts until its own host writes, or someone deletes its file. To make
that rare, a turn ends after 0.5 to 1 s without a write, and readers take none. Two holes remain: a clone with the same name and
machine id that is paused for over 3 s in its turn, and a release before 0.4.0, which takes no lock.

## Readers

A reader copies the main file and then the WAL, and accepts them if the WAL's header did not change meanwhile. It keeps that in memory
until the WAL or the revision differs. A test makes the writer commit, checkpoint and close in the middle of each of those reads.

A client caches a file's size, so a reader could see a short WAL beside a newer main file. `statx` with `AT_STATX_FORCE_SYNC` asks the server
again. The tests mount with sizes cached for 60 s.

The index and the enrichment leases rely on `flock`, mapped files and one monotonic clock. On a shared file system they now lie in each host's temporary folder.

| median time of `snapshot`, two runs on a busy machine | ms |
| --- | --- |
| local disk, before and after | 0.33 to 0.45 |
| through the writer's own mount, before | 0.39 to 0.47 |
| from another mount, no writer | 0.9 to 1.4 |
| from another mount, beside a writer that never rests | 17 to 18 |

Applying only the WAL's new frames would cut the last figure, but we would have to parse them.

## Wrong guesses

- Ending idle turns on local disks too looked simpler. But it checkpoints a second after the last write, just when someone may be copying the folder.
- Renewing the file at every commit cost about 10% of one-row imports on ext4. On a local disk nobody needs that time, so it is left alone.

Last, four writers on two mounts ran cycles and `gc` for 25 s, with sizes cached for 60 s and names for 3 s, beside a reader on a third.
All 164 acknowledged rows were there, `check` was clean, and none of 4,704 scans went back in time. Turns are not fair: one host made 145 of the cycles.

The evidence and the copy have since [been made stricter](a-folder-without-sqlites-locks.md), and [a death can show on another host](bugs/killed_writer_blocks_other_hosts.md).

None of this has run on a real NFS or Lustre.
