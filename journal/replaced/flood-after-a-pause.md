# The flood after a pause

*Superseded: etcd no longer holds the refs, and [is thrown away](../disposable-etcd.md) when in doubt.*

**Problem.** A fault run broke the 3 s limit: etcd's leader was paused for 19 s, and woke just as two others of five were cut
off. Writes stood still for 6 s. The woken member read 4.6 GB to catch up with 5,000 entries. We had twice seen such a gap
before, of 5.6 and 3.8 s. We put the first down to a lost majority, and could not repeat the second in 31 tries.

**Cause,** inferred from how raft works and from what triggers it; we did not trace etcd. Each linearizable read sends every
member a heartbeat, so thousands wait in a paused member's sockets. A leader that does not know a member's position answers each
heartbeat's reply with the same megabyte of entries. A new leader knows nobody's position. That is why the gap was rare: pausing
a follower gave no flood, and pausing the leader gave one two times in three.

| option | result |
| --- | --- |
| A setting of etcd | 3.4 has none for the size of these messages, or their queue. |
| Restart the member when it wakes | Not built. It would vote from a folder that had been out of sight, or else lose its vote just when it is needed. |
| Notice the pause by the clock | Not built. It misses a pause of etcd alone, and fires when there is no flood. |
| Notice the flood, and shut down the member's connections | Mostly 0.3 to 0.5 s, but **10.3 s** in 3 of 12 floods, and 9.5 s in a fault run. Worse than the flood. |
| **The same, with a reset** | 0.29 to 0.55 s in all of 33 floods. |

These are times to a first read, after a pause with 2,000 writes and 5,000 reads on three nodes. Left alone, those floods
were 0.65 to 1.7 GB and took 0.7 to 1.6 s.

A flood is a follower that takes in 64 MB more than it writes, and commits nothing meanwhile. The supervisor borrows the
sockets with `pidfd_getfd`, which a parent may do. Raft tolerates lost messages, so a false alarm costs only time.

Review found two faults in the first version, which the table measures. It fired at 3 MB in two polls, which one entry of 8 MB or
the sending of a database also reached; on a slow link such an entry might never have arrived. And conda-forge's Python has no
`os.pidfd_open`, so the cure ended the member. Any failure of the watch is now only a warning.

**Wrong guess:** that any close would do. etcd's own log showed the member connected again within 3 ms, and the leader's writer
never taking the new connection. It was blocked on the old one, whose window was closed, until two timeouts of 5 s had passed.
