# A backup, or a restored folder, was open to users who could not read the store

**Found by** a model that tested the operator's tools. A team's store (`2770`) was copied to a `0750` folder of the member's own group, `staff`. A `0755` store in a `0700` home got a `0755` copy. 0.5.0 has both.

**Cause.** Only the mode bits of the two folders were compared.

**Fix.** `folder/privacy.py` works out what someone must at least be to reach the copy, from the groups and access control lists of every folder down to it. If such a person could not reach the source, the copy is closed to its group, or to all others.
The copy's parents count too. Otherwise a member could not have run a team's backup that another owns, inside the team's private folder.

**Cost.** Nobody is assumed to be in two groups because they are in one, so a copy may be closed more than needed. A run that may not close its folder is refused, as before.

**Test.** `test_copies_are_closed_to_just_those_who_cannot_reach_the_store` in `tests/storage/test_several_users.py`.
