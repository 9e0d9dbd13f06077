# `gc` left no ballast for the next full disk

**Found by** a model that tested [the ballast](gc_of_a_folder_fails_on_a_full_disk.md). No release had it.

**It showed** when a disk was filled twice. The first `gc` spent the ballast and freed 70 MB, and only small writes followed. The second time, `gc` and `delete_branch` failed with "the disk is full".

**Cause.** Only a process that had stored 64 KiB filled the ballast again.

**Fix.** So does the end of a `gc`, if that leaves the disk's reserve free.

**Cost.** That `gc` writes 8 MiB.

**Limit.** If the room comes only after the last `gc`, the ballast waits for the next one, or for 64 KiB of writes.

**Test.** `test_a_collection_takes_back_the_room_that_was_given_up_once_the_disk_has_it`, in `tests/storage/test_full_disk.py`.
