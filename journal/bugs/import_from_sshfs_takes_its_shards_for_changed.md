# An import from sshfs takes its shards for changed

**Found by** a model that tested the clients and connectors.

**The promise.** An import stops if a source changes, and is safe to run again.

**How it shows.** 50 shards lie on sshfs, and nobody writes to them. If the kernel drops a shard from its cache between two passes, as it does for want of memory, the import stops: "changed while it was read; run the command again".
A corpus that is much larger than the memory invites that on every run. Release 0.7.0 imports it.

**The cause.** `versions.stat` counts `st_ino` as part of a file's version. A FUSE file system without `use_ino`, as sshfs is by default, gives a file a new number each time that the kernel has forgotten it.

**Fix.** With the same size and time, a file has changed only if its inode and its ctime both have.

**Test.** `tests/corpus/test_corpus_faulty_sources.py::test_a_file_is_another_only_by_its_inode_and_its_ctime`. [The script](scripts/import_from_sshfs_takes_its_shards_for_changed.py) first showed it.
