# The refs as a journal: who orders the batches, and how a member recovers

**Problem.** With the refs in etcd, a cycle put 8 keys and read 11, each through a relay and a second witness. In a lone cycle on three
local nodes, etcd and the relays took 70 to 100 ms of CPU, two thirds of the whole. Recovery from an old disk was done by reading and writing
etcd's own files, where no simulator could reach it. So one leader now holds the map in memory and appends batches
([the journal](../docs/internals/journal.md)). That left two ways to keep etcd.

## A or B

| | A. etcd orders every batch | B. etcd only names the leader |
| --- | --- | --- |
| a batch goes | into etcd, then by a watch to each member, which syncs it | straight to the members, which refuse an older epoch |
| an existing etcd that goes back in time | needs B's fencing as well | costs an election |

B is the product. A is `experiments/etcd_orders_batches/`, which reroutes the real journal's batches through etcd 3.4.23 by gRPC. It has no
failover, its etcd does not sync, and it runs on loopback, where a second round costs least. All three favour it.

`benchmarks/journal.py` makes only the calls that a cycle makes to the leader. Three alternating runs of 4 s, three nodes with TLS, on a shared
32-core machine at a load of 45 to 57:

| workers | | cycles a second | median cycle, ms | leader's CPU a cycle, µs | all of etcd, µs |
| --- | --- | --- | --- | --- | --- |
| 1 | A | 32 to 45 | 21 to 30 | 11,300 to 13,000 | 10,800 to 12,300 |
| | **B** | **74 to 80** | **11 to 12** | 5,200 to 6,000 | 500 (idle) |
| 24 | A | 272 to 486 | 45 to 84 | 1,480 to 1,860 | 1,160 to 1,720 |
| | **B** | **744 to 856** | **26 to 29** | 730 to 910 | 40 |
| 384 | A | 1,920 to 2,336 | 155 to 178 | 357 to 376 | 150 to 160 |
| | **B** | **2,336 to 2,972** | **122 to 155** | 276 to 332 | 15 |

They are close only where batches are large. B halves the latency and the CPU everywhere else, and no promise rests on etcd.

## Recovery without a trusted disk

Raft assumes that a member remembers its promises and its acknowledgements. Ours may come back with last week's disk, and cannot tell. So a member
that starts does not vote. The question is when it may again.

| it votes again once it has | result |
| --- | --- |
| copied the current leader | Wrong. Its acknowledgement from before the restart can still arrive and count. |
| synced an epoch that was fenced after it started | Still wrong. Its old *promise* may be on its way to a candidate that goes on collecting, and the member has forgotten it. |
| the same, with every member telling candidates which lives it knows of | Not built. Lives are random numbers, since a disk cannot be trusted to count, so nobody can say which of two is newer. |
| **the same, with fences that name the report they answer** | Kept. Whoever is fenced in the meantime has a changed promise, and refuses the older candidate. |

The last needs a poll before each fence, which Raft's pre-vote has anyway. It also makes a cold start the same election with a larger quorum,
so there is one protocol and not two.

Smaller choices:

- **The best journal leads; nobody fetches it.** A better journal refuses the fence, and its own member stands.
- **The store's id counts only once it is committed.** Carried by unacknowledged batches, two attempts to found a store could make the member with the acknowledged
  id look foreign.
- **One frame for each sync.** With several, a crash can leave a good frame after a torn one, and that could not be told from damage.
- **Revisions count transactions, not batches.** Two writes of one key in a batch would otherwise share a revision, and the first writer's guard would hold.

## The checks, and what they found

The model (`tests/consensus/journal_model.py`) has no wrong state at these bounds:

| members | elections after the first | restarts, with any disk | states |
| --- | --- | --- | --- |
| 3 | 2 | 2 | 2,684,503 |
| 3 | 3 | 0 | 1,267,383 |
| 5 | 1 | 3 | 3,276,458 |

Taking out any one of its ten rules gives a wrong state. Two need more than one election: the fence's check of the promise shows at (3, 2, 1), and counting only
the leader's own epoch at (3, 3, 0), after eight minutes. The model has one batch an epoch, and no snapshots or stores. Those are left to the simulator.

**Wrong guess:** that random storms would catch planted bugs by their consequences. At first they missed 6 of 16 in about 400 storms each. Checking that a voter
still knows whatever it has said, and echoing old messages, caught three of those. The other three have scripted tests.

**Wrong guess:** that 400 clean storms were enough. Two of the next 4,000 never recovered. With five members, a deposed leader still heard a majority, counting members that do not vote, so it did
not resign. One voter stayed with it, and the better journal could not get a quorum. Such a leader now gives way on seeing a better journal.

The next 12,000 storms of 20 simulated seconds were clean, with 2.1 million writes, 127,000 epochs and 190,000 harmed disks.

**Wrong guess:** that looking at the files once a second covers their deletion. A fault test stalled once, on a loaded machine, after deleting the leader's newest
checkpoint while one member of three was away. Deleting the checkpoint's draft gives the same stall: the rename fails, the process ends as for any failed write,
and it returns as no voter, so the cold start waits for the absent member. A missing file says nothing bad of the disk, and memory still has everything. So such a
checkpoint is now given up and the files inspected, and a rewrite begins again. `test_vanishing_files.py` deletes each kind of file before each step of each kind of write;
all 15 cases failed before. Other errors still end the process, since after a failed sync nothing is known of the files.

## Answers, recovery and files, as of 0.9.0

Each batch's hash covers the one before.
A **voter** is a member that counts towards a majority. The quickest majority, and one more, get each batch at once. The rest get them every 0.1 s.

| answer | is given once |
| --- | --- |
| A transaction succeeded | A majority of voters have synced its batch. |
| A transaction's guard failed | All that the guard saw is committed, and a majority of voters have since confirmed the leader. |
| A read | A majority of voters have confirmed the leader, after the read arrived. |
| An operation's first read | At once. The operation's last transaction fails if the leader has changed since. |

A process's reads, transactions and appends travel as lists. With over eight calls waiting, or many requests that are slow anyway, the leader keeps a **beat**: it rests after each batch, for up to 30 ms, or 55 on 31 nodes.
Its answers say when the next batch leaves, so each front sends one **round** of calls for each, and each trunk's queue makes one pack. The beat stops while many rivals wait for their turns.

Nothing may hold a member's loop for 0.17 s, so scans, checkpoints and snapshots read the map a page at a time. `journal` and `home` run at a higher priority than the node's other roles.

- **If only a member's process restarted,** it stays a voter, provided that its files have every promise and acknowledgement that it sent. Each is first noted in a **witness**, in its supervisor's memory.
- **If its files vanish while it runs,** even in the middle of a checkpoint, it writes them again from memory. If a write fails in any other way, it restarts.

Before it acknowledges a batch, a member also syncs its position to `high-water`, beside `journal/`. If most have been further than the journal that they elect, the cluster reports older metadata.

The newest `batches` file holds 4 MiB of blocks beyond its end, for when another program fills the disk. A checkpoint that does not fit is put off.
A member writes a new checkpoint once its batches reach 16 MiB and three times the last one's size, and also every minute (less often for a large map), so that files do not rot unseen.
