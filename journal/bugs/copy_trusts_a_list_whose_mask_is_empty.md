# The rights of a copy trusted an access list whose mask was empty

**Found by** a model that read [the fix for such masks](closing_a_copy_to_its_group_switches_off_its_access_list.md). No release has the code.

**How it showed.** A store's list shut one user out, and so did that of the folder above its backup, whose group had no rights. That user could read the backup.

**Cause.** Linux heeds no list whose mask is empty. The copy's own folder allowed for that, and those above it did not.

**Fix.** `storage/rights.py` reads no such list, for any folder.

**Test.** `test_a_list_whose_mask_is_empty_keeps_nobody_from_a_copy` in `tests/storage/test_several_users.py`.
