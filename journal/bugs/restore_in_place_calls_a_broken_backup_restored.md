# A restore in place called a broken backup restored

**Found by** a model that tested the backups. By its code, 0.5.0 has it too.

**How it showed.** A file went missing from a backup after its last run. A restore elsewhere failed, and named the pin. One in place said "The store is restored", and so ended the backup's repair by a later run.

**Cause.** It read only the notes of the last run.

**Fix.** It compares the files with that run's sums. If any differ, it walks the backup as a restore would (`backup/promoting.py`). If a ref then lacks something new, it refuses, and the folder stays a backup.
A second run makes a store of what is left, and fails as it says so. Otherwise a damaged backup of a store that is gone could never be written to.

**Cost.** A `stat` of each file. A backup that was copied, or made by an earlier release, is read whole. Damage below the file system is still found only by `--verify` or `check`.

**Test.** `tests/backup/test_restoring_in_place.py`.
