# A disk that hung only on reads stopped some reads, `check` and `gc`

**Found by** a model that read [the fix for hung disks](a_hung_disk_stops_reads_gc_and_check.md).

**How it showed.** Reads through that node and listings waited for the disk, though two other nodes had everything. Nothing was lost or read wrongly.

**Cause.** The supervisor times only a write of its own, so it paused nothing. Hedging turned itself off after about 100 slow reads, a front asked its own disk first, and a call to all nodes gave each 300 s.

**Fix.** Callers bound their waits, and a node that is given up on counts as unreachable, which is safe already.

- Hedging that has no credit left starts 5 s later, and no longer stops. That holds for the index too.
- A process whose own disk lost a race asks the others first, for ten times as long as it had waited.
- Once a majority of zones have answered a call to all nodes, the rest get 15 s, or ten times as long as those took (`cluster/replicas/stragglers.py`). A node is not waited for again while that call is unanswered.
- Once most nodes say that an object is absent, each other one gets 15 s.

| not built | why |
| --- | --- |
| Workers report their oldest read, and the supervisor pauses them | A paused worker cannot report that the read has ended. A long computation would pass for a hang. |
| The supervisor repeats that read | It could wait for a lock that a paused worker holds. |
| A plain deadline on each read | If all disks were slow, nothing would be read. |

**Cost.** `check` calls a node's copies unreachable if it is ten times slower than the majority and over 15 s late. In an overload, reads that have waited 5 s are sent twice.
`status` [counts the node as failed](status_says_up_while_a_disk_hangs_on_reads.md).

**Test.** `tests/simulation/test_hung_reads.py`. On three real nodes whose reading threads hung on one, 200 reads, `check` and `gc` ended within 23 s.
