# A restore in place called a backup that never began restored

**Found by** a model that tested the backups.

**How it showed.** A first run failed on a full disk, and left refs with no keys. A restore in place then said "The store is restored".

**Cause.** Refs with no store took the path of a restore that had already been made.

**Fix.** They raise `WrongStore`, as for every other command (`backup/promoting.py`). It costs nothing.

**Test.** `test_a_backup_that_never_began_is_not_restored`, in `tests/backup/test_restoring_in_place.py`.
