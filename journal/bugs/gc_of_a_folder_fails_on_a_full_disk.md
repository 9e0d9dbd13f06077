# `gc` of a folder failed if its disk had no room at all

**Found by** a model that tested the operator's tools. Another program had filled the disk, and `gc` ended in "the disk is full", having freed nothing.

**Cause.** The reserve is only room that objects leave free. A collection commits before it deletes, and SQLite could not make its WAL or that file's index.

**Fix.** `writer/ballast` holds real room (`folder/ballast.py`). `gc`, and the delete of a branch, give it up if the disk has under 8 MiB free. It grows by a quarter of what is stored, so small stores stay small. Once given up, it is filled again by the first `gc`, or 64 KiB of writes, that [finds room](gc_leaves_no_ballast_for_the_next_full_disk.md).

A first try left it empty to say so. Another thread took a file that had just been made for that.

**Cost.** Up to 8 MiB in each folder, and a `stat` for each 64 KiB that is stored.

**Limits.** A store has none until this release has written to it. A program that is still filling the disk took the room first, until [that was lent instead](../lent-room.md). Quotas, inodes and small programs [came later](gc_cannot_free_a_folder_that_used_up_its_inodes.md).

**Tests.** In `tests/storage/test_full_disk.py`.
