# An epoch stayed listed after its objects were deleted

**Found by** one run of the whole suite, in `test_put_get_list_and_delete` with six nodes. Nothing was lost: garbage stayed until a later collection.

**Cause.** It did not show again in 660 deletions on busy cores, so which of these it was is not known. Reading gave two races, and a test that forces the order shows each.

1. Repair decided that it lacked a copy, fetched it, and stored it after the deletion. Or it was still appending, so the log could not be unlinked.
2. A reader that had the log open saved its index after the log was unlinked, and before the folder was removed.

A writer's last copy can also land after repair has made it good, and after the deletion. Holders take that on purpose, since a restore puts deleted names. It is garbage until the collector's next look.

**Fix.** Repair locks the epoch, reads the notes of deletions again, and then stores. A deletion writes its note, and then waits for that lock. An index is saved only beside a log that is still there.
To store first and remove afterwards needs no lock, but could remove a copy that a restore had just been told was safe.

**Test.** `tests/cluster/replicas/test_deletions.py`.
