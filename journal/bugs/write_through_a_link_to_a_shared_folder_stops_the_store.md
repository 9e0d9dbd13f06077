# One write through a symbolic link to a shared folder stopped the store

**Found by** a model that tested [the fix for a cached name](killed_writers_host_cannot_write_while_it_caches_the_wals_name.md), which caused it. No release has it.

**How it showed.** The store was opened by a link to it. The first write failed, and left `refs.sqlite-wal` as a symbolic link, so every host got `Unavailable`.

**Cause.** That fix asks for a hard link to the folder, which was meant always to fail. `link` does not follow a symbolic link, so it succeeded.

**Fix.** The source ends in `/.`, which can only be a folder. It costs nothing.

**Test.** `tests/storage/test_mounts.py`.
