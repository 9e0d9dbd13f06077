# A hung disk stopped some reads, `gc` and `check`

**Found by** a model that tested a cluster under disk faults.

**How it showed.** One node's disk stopped answering while its processes answered pings. Some reads failed after their whole timeout, `check` and sometimes `gc` waited for the disk, and `status` showed every node up. Nothing was lost or read wrongly.

**Cause.** A front reads its own disk first with no deadline, and hedging turns itself off after about 100 slow reads. `Method.each` gives a node that answers pings 300 s for each call. Nothing asked how long the disk had kept anyone waiting.

**Fix.** A thread of the supervisor writes and syncs eight bytes each second, on each device of the data folder (`cluster/node/disk_watch.py`). Once that has waited 3 s, it pauses the node's processes, and resumes them when the write ends.
It does so only while a majority of zones have lately had no wait a quarter as long. So a load that slows every disk pauses no node, and the paused zones are a minority.

| not built | why |
| --- | --- |
| A deadline on each call | Each hung call keeps a thread, until the pool is empty. |
| Processes that answer no pings | They would still renew leases, lead the journal and hold the collector's turn. Each would need a rule of its own, and a paused node is tested already. |

**Cost.** One sync a second on each node. A disk that alone stalls for over 3 s takes its node out until the stall ends. A disk that [hangs only on the reads of some files](a_disk_that_hangs_only_on_reads.md) pauses nothing: callers go round it.

**Test.** `tests/cluster/node/test_hung_disks.py`.
