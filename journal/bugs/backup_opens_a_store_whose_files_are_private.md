# A backup opens a store whose files are private

**Found by** a model that tested the operator's tools.

**The promise.** A backup is as private as its source.

**How it shows.** With no fault. A job with umask 077 makes a store in an existing folder of mode 0755, so no other user can read it. Its owner backs it up, or restores from it, with umask 022. Any user can read the copy.

**Cause.** `keep_private` asks only who may enter the source's folder and those above it. It does not look at `refs.sqlite` or `objects/`.

**Fix.** The copy is also closed to whoever may not enter `objects/` or read `refs.sqlite`.

**Test.** `test_a_backup_is_as_private_as_the_files_of_its_store` in `tests/storage/test_rights.py`. [The script](scripts/backup_opens_a_store_whose_files_are_private.py) first showed it.
