# A killed writer's host cannot write while it caches the WAL's name (open)

**Found by** a model that tested shared folders, on `bindfs` with `entry_timeout=60`. It did not show with the default of 1 s. NFS was not tried.

**It shows** when a writer is killed, and another host writes and closes the refs, which deletes the WAL. Writes on the first host then end in `Unavailable`, which names `refs.sqlite-wal`, until the mount forgets that name. Nothing is lost.

**Cause.** `Database._join` trusts the cached name, which `refresh` does not drop, and then fails to open the file.

**Tried.** Going by a listing of the folder, as readers of a copy do. SQLite then fails instead, with "unable to open database file". So that was left out.

**Test.** `test_a_killed_writers_host_writes_again_after_another_host_has_closed_the_refs`, in `tests/storage/test_hosts.py`, whose second case is expected to fail.
