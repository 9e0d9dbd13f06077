# `gc` fails on an ext4 that root has filled (open)

**Found by** a model that tested [the ballast](gc_of_a_folder_fails_on_a_full_disk.md).

**It shows** once a program of root has also filled the blocks that ext4 reserves, 5% by default. Another user's `gc` gives up the ballast, and still fails for lack of room. Nothing is lost.

**Cause.** The freed blocks go to the reserve, which only root may use. On a disk of over about 160 MB, that is larger than the ballast.

**Why it is open.** A collection would have to write into blocks that it already holds, but SQLite makes its own WAL and index. That was not tried. Free other files until `df` shows room, and run `gc` again.

**Test.** `test_garbage_is_freed_whoever_has_filled_an_ext4`, in `tests/storage/test_full_disk.py`, whose second case is expected to fail.
