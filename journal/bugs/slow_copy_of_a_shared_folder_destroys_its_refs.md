# A slow copy of a shared folder destroyed its refs

**Ended** by [a generation for each turn](../a-generation-for-each-turn.md). The rest of this page describes 0.6.0, and its tests.

**Found by** a model that tested folders on two hosts. 0.5.0 has it too.

**How it showed.** On default `bindfs` mounts, `tar` on one host opened the WAL during another's turn, and read it slowly. Its own host then wrote. `refs.sqlite` became "file is not a database".

**Cause.** A FUSE server that goes by paths never learns that another host deleted a file. While a program has the old one open, a new file of that name gets the same node, and so the same cached pages.
With no hedgerow involved, one read of the old file made the new one read as the old. SQLite's checkpoint copied such pages to the main file. A late read of the index, `-shm`, lost commits the same way.

**Fix.** A deletion through the mount itself parts the name from the node. So the first process of a turn deletes the WAL and the index, and makes them first if they are absent.
If a killed writer left a WAL, it first applies the server's bytes of that to the main file, through a copy in `TMPDIR`. Local folders are as before.

**Weighed.** Comparing the cache with the server before a checkpoint leaves a race, and commits read the WAL too.
Renaming a copy onto the name is not atomic: such a server first hides a file that is open.

**Cost.** Each turn makes and deletes two empty files. The turn after a kill writes the whole main file.

**Open in 0.6.0.** With no room to apply a leftover WAL, or no right to delete it, SQLite recovers it in place, under the old node. A refusal would keep a full disk from ever being collected.

**A lead.** The main file cannot be deleted, so it shares its cache with one that another host replaced after a reboot. A late read did make that cache differ from the server, but four tries lost no row.

**Tests.** `test_a_late_read_of_a_file_that_another_host_deleted_harms_no_new_one`, in `tests/storage/test_hosts.py`. Six of its eight cases failed before. The open case has an expected failure after it.
