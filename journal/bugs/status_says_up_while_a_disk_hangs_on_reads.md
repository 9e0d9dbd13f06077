# `status` said `up` while a disk hung on reads, and repair waited for it

**Found by** a model that read [the fix for such disks](a_disk_that_hangs_only_on_reads.md). Tests confirmed each part. Every release has it.

| how it showed | cause | fix |
| --- | --- | --- |
| `status` allowed one more failure than was safe. | The supervisor timed only a write. | It reads its eight bytes back from the device too, so such a node is paused. |
| The same, if only some files hang | Nothing timed the reads of copies. | A read that has taken a thread of `blobs` or the keeper 15 s shows as `blobs stopped`. The keeper's scrub comes to every copy. |
| A node took 300 s to catch up, and copies as long to reach their other owners. | `INSPECT` had no limit but the call's. | Repair and handing over share the patience that fetching had. |

**Cost.** One read a second on each device. A node whose disk is so busy that one read takes 15 s counts as failed until that read ends.

**Tests.** `tests/cluster/node/test_hung_disks.py` and `tests/simulation/test_hung_reads.py`.
