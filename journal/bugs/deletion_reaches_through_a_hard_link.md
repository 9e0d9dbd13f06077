# A deletion reached into another backup, through a hard link

**Found by** a model that read the joined files' code. No release had it.

**How it showed.** An older backup shared its object files with the current one, as `cp -al` and `rsync --link-dest` make them. After a forced delete and a collection, the next run zeroed that branch in both. So did a collection in a copy that was restored in place.

**Cause.** Until joined files, no object's file was ever changed.

**Fix.** A file with other links is first replaced by a copy.

**Test.** `test_a_copy_that_shares_its_files_by_hard_links_keeps_what_is_collected`, in `tests/backup/test_joined_files.py`.
