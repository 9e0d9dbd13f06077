# A long backup run left files that the rest of the team could not read

**Found by** a model that tested the operator's tools. A teammate with umask 077 backed up 800 objects, and the owner's restore failed with "Permission denied".

**Cause.** After 512 objects a run writes in place, and that path took its rights from the umask.

**Fix.** It makes folders as any other put does, and gives each file the rights of its folder.

**Cost.** A few system calls a file, and two syncs for each new epoch.

**Test.** `test_a_long_backup_by_another_user_does_not_shut_the_team_out` in `tests/storage/test_several_users.py`.
