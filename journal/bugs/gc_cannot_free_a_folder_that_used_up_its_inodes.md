# `gc` could not free a folder that had used up its inodes

**Found by** a model that tested stress.

**How it showed.** After 1,519 small imports on a small ext4, writes, deletes and `gc` all failed.

**Cause.** The reserve and the ballast counted only bytes.

**Fix.** The last inodes count as the last bytes, and 16 empty files lie beside the ballast. The ballast is also given up under a quota, and programs that each store little now add to it.

**Cost.** Writes leave a tenth of the inodes free, and at most 4,096.

**Test.** `tests/storage/test_inodes.py` and `test_full_disk.py`. The quota is only simulated.
