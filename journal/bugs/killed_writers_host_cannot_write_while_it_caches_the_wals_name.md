# A killed writer's host could not write while it cached the WAL's name

**Found by** a model that tested shared folders, on `bindfs` with `entry_timeout=60`. It did not show with the default of 1 s. NFS was not tried.

**It showed** when a writer is killed, and another host writes and closes the refs, which deletes the WAL. Writes on the first host then end in `Unavailable`, which names `refs.sqlite-wal`, until the mount forgets that name. Nothing is lost.

**Cause.** `Database._join` trusted the cached name, which `refresh` does not drop, and then failed to open the file.

**Fix.** Linux looks a name up afresh before it makes one, on FUSE and on NFS. So a process that opens a shared folder's refs first asks for a hard link to the folder under each of their three names. That always fails, and changes nothing else.

**Cost.** Three more look-ups at each opening.

**Tried.** Going by a listing of the folder, as readers of a copy do. SQLite then fails instead, with "unable to open database file". So that was left out.

**Test.** `test_a_killed_writers_host_writes_again_after_another_host_has_closed_the_refs`, in `tests/storage/test_hosts.py`, whose second case failed before.
