# A backup let in a user or group that its store shuts out by name

**Found by** a model that tested [the fix for other groups](backup_is_open_to_another_group_than_its_store.md).

**How it showed.** A store of mode 705, or with a list that denies one user, got a backup that those people could read.

**Cause.** One person of no group stood for all others, and so met no rule that denies.

**Fix.** Each user and group that the source shuts out is tried at the copy too. It may now be closed to more people than need be.

**Test.** `test_copies_are_closed_to_just_those_who_cannot_reach_the_store` in `tests/storage/test_several_users.py`, for groups. The tester's script tried a user too.
