# A folder on a full disk could not be read, exported or backed up

**Found by** a model that tested the operator's tools. Every command waited out its timeout, and said "disk I/O error". 0.5.0 has it too.

**Cause.** Three things asked for room. SQLite grows its `-shm` file to open the refs, and a reader turned to a copy on every failure but SQLite's own. The copy is made in `TMPDIR`, which is often the same disk. And the first read makes the index's folder.

**Fix.** A reader turns to a copy on SQLite's failures too. With no room for that, it reads the main file itself, and then checks that it has not changed. An index that has no room for its folder goes to `TMPDIR`. If that is full too, it answers from memory, and makes its folder once there is room. A write says that the disk is full.

**Left.** If `TMPDIR` is full too, a read fails for a user who keeps the index there and has no folder yet, or when a killed writer left commits in the WAL and its `-shm` file is gone.

**SIGBUS did not reproduce.** A tmpfs was filled before and while a store of 2.4 million rows was open, with its index's runs, without them, and after a killed writer. Look-ups were right each time. A run can have a hole, which a full tmpfs cannot map, but [probes catch that](index_file_cut_short_kills_the_users_process.md), and nothing else touches the mappings.

**Test.** `tests/storage/test_full_disk.py`.
