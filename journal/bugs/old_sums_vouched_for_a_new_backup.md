# One run's sums vouched for the next run's backup

**Found by** a model that read the code.

**How it showed.** A run was stopped just before its last commit, and its new files were then lost. The next run copied nothing, and succeeded.

**Cause.** The run had called the backup tidy before it recorded the sums of its files. Without the new files, the folder matched the old sums again.

**Fix.** The sums are recorded first.

**Test.** `test_the_next_run_replaces_the_lost_files_of_one_that_stopped_at_its_end`, in `tests/backup/test_wholeness.py`.
