# An etcd that is thrown away

*Superseded: [elections need no etcd](elections-without-etcd.md). The code and tests named here are in release 0.6.0.*

**Problem.** While etcd held the refs, about 2,900 lines corrected it from outside: they read and wrote its log files, stopped it
inside a rename and reset its sockets. With the refs in the journal, etcd holds one key, the claim to the next epoch, and no promise
rests on it. It only has to answer whenever a majority of members is up, through its public interface alone.

## Getting it back after a fault

| option | what it needs | result |
| --- | --- | --- |
| Restart a member on its own folder | A second cure for a folder that is old, empty or damaged, and a way to notice: members with an old disk can differ for good without an error. | Not built. |
| Remove the member and add it again | A quorum, so again a second cure. A joining member waits 10 s for each paused peer, which 0.3.0 avoided by forging its log. | Not built. |
| **Found a new, empty etcd on all members** | One number, which the supervisors tell each other. | Kept: about 170 lines, for every fault. |

The cost is half a second without etcd whenever any member restarts. A sitting leader never asks etcd, so that matters only if
the leader fails just then. The likely case is a leader that is killed and started again at once. So a member that has stopped
waits 1 s before it founds, if the others still serve.

Since no folder is used twice, etcd runs with `--unsafe-no-fsync`, and a busy disk cannot delay an election.

- **A founder starts its own member first,** and tells the others 0.2 s later if it still runs. Otherwise a node with a full disk would keep
  throwing away the others' working etcd.
- **A generation carries its list of members.** While a machine is being replaced, the nodes have different cluster files, and etcd's
  cluster id is a hash of that list.
- **Members start 40 ms apart, in the order of their URLs.** In etcd's source, a new member binds its peer port, and then asks the others
  in that order whether it has run before, with 1 s for each. Members that start together would wait for each other.

## No lease

etcd's shortest lease is 1 s, and a new etcd leader starts every lease afresh. A node that led both would cost an election and then a
lease, over the target of 1.5 s. So members notice a silent leader by the journal's own heartbeats, and claim an epoch with one
transaction. It compares values, so it is safe to repeat, and is sent to another member every 60 ms until one answers.

`benchmarks/failover.py`, three nodes, etcd 3.4.23, six trials each, on a shared 32-core machine at a load of 16 to 35. The victim leads both:

| | to a claim in etcd | to a write | from its restart until all serve |
| --- | --- | --- | --- |
| killed | 0.41 to 0.62 s | 0.37 to 0.59 s | 1.8 to 1.9 s |
| paused | 0.34 to 0.59 s | 0.56 to 0.67 s | 1.8 to 1.9 s |

## The cost of an idle member

Cores for each etcd, as the mean of three over 20 s, with one Go thread:

| heartbeat / election, ms | its database commits every | cores |
| --- | --- | --- |
| 50 / 500 | 0.1 s | 0.015 |
| 80 / 400 | 0.1 s | 0.012 |
| **80 / 400** | **10 s** | **0.011**; 0.012 on 3.5.16 |
| 100 / 500 | 10 s | 0.010 |
| 120 / 600 | 10 s | 0.010 |

**Wrong guess:** that the heartbeat is the cost. Below about twelve a second little is left to gain, so we kept the quicker election.
The supervisor's read every 2 s adds 0.001.

**A whole idle node misses the target of 0.02.** Three nodes of two cores, over 40 s, used 0.042 each, and the leader 0.048. 0.3.0 used about 0.13.

| etcd | journal | keeper | two fronts | index | blobs | home | supervisor |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.012 | 0.011; the leader 0.019 | 0.006 | 0.005 | 0.003 | 0.002 | 0.002 | 0.001 |

Without the workers, the journal takes 0.004, and the node 0.017. So the rest is the workers' timers, and their reads of the refs about once a second, each of
which the leader confirms with the followers. A call that waits for the refs to change would remove those reads. It was not built.

## What the real processes showed

- **A replaced machine never caught up.** Members send letters to the address in their own cluster file, so those that had not restarted answered the dead machine.
  A member's greeting now carries its address.
- **Damage to several frames at the end of a journal passed for a torn write,** since no good frame followed. A bad frame that is followed by any frame is now damage.
- **One five-node fault run failed.** `history` disagreed with a scan, which also happened in a folder with no faults, and was not seen after `history` was rewritten. And 197 damaged
  copies counted as unrepaired: the one `check` that found them took 64 s of the 60 allowed, and the log shows 197 restored at that time. The limit was left as it is.

## Later releases

3.4.23 and 3.5.16 were run. For 3.6.14 and 3.7.1 we read the flags and the gateway in the source. 3.7 drops every `--experimental-` flag. We used one,
`peer-skip-client-san-verification`, which loses its prefix from 3.6 on. The JSON gateway takes the place of gRPC, which removes three
dependencies. It cannot take a user's name from a certificate, so an existing etcd with role-based authentication no longer works.

## A node of 0.3.0 must not find it

A node of 0.3.0 founds a new store in any empty etcd that takes its certificate, and its collector then deletes the node's objects.
So the new etcd listens on the eighth port, and the journal, which refuses that node, on the sixth.
