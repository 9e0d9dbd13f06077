# `gc` fails on an ext4 that root has filled

**Found by** a model that tested [the ballast](gc_of_a_folder_fails_on_a_full_disk.md).

**It shows** once a program of root has also filled the blocks that ext4 reserves, 5% by default. Another user's `gc` gives up the ballast, and still fails for lack of room. Nothing is lost.

**Cause.** The freed blocks go to the reserve, which only root may use. On a disk of over about 160 MB, that is larger than the ballast.

**Fix.** [SQLite is lent files that have their blocks already](../lent-room.md). That also ends the same failure beside a program that keeps filling the disk.

**Test.** `tests/storage/test_full_disk.py` and `tests/storage/test_lent_room.py`.
