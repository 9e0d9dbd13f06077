# Closing a copy to its group switched off its access list

**Found by** a model that tested [the rights of copies](backup_lets_in_those_whom_the_store_shuts_out.md).

**How it showed.** A backup's folder shut out one group by its list. After a run, that group could read it.

**Cause.** The run took the group's rights away, and those are the list's mask. Linux heeds no list whose mask is empty, so those whom it denied counted as others.

**Fix.** Such a folder is closed to others too.

**Test.** `test_closing_a_copy_to_its_group_lets_in_nobody_whom_its_list_shut_out` in `tests/storage/test_several_users.py`.
