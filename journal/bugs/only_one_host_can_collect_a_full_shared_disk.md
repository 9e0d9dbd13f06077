# Only the host with the turn could collect a full shared disk

**Found by** the model that designed the turns.

**It showed** as a `gc` that failed for lack of room on any other host, or after a reboot.

**Cause.** To take the turn is to copy the refs, which may be larger than the ballast.

**Fix.** A folder with turns holds a second ballast, as large as its refs, which goes with the first. The old generation then gives that room back. It costs such a folder the size of its refs again.

**Test.** `test_a_host_without_the_turn_collects_on_a_full_disk_however_large_the_refs`, in `tests/storage/test_passing_turns.py`.
