# After a kill, a nearly full `TMPDIR` stopped a host's writes

**Found by** a model that tested [the start of a turn](slow_copy_of_a_shared_folder_destroys_its_refs.md), which caused it. No release has it.

**How it showed.** `TMPDIR` had room for the copy of the refs, but not for its growth. Writes were `Unavailable`, and blamed the store's disk.

**Cause.** SQLite's own error for a full disk was not taken for a lack of room.

**Fix.** It is, so the WAL is recovered in place. That costs nothing.

**Test.** `test_so_it_is_with_room_for_a_copy_but_not_for_its_growth` in `tests/storage/test_hosts.py`.
