# Failing over between etcd members

*Superseded: etcd no longer holds the refs, and [is thrown away](../disposable-etcd.md) when in doubt.*

**Problem.** A call sent to a paused member, or forwarded to a dead leader, hangs until etcd's own timeout of
about 6 s. Merges may stall for 3 s at most. A short deadline on every call would fix that, but it cannot tell
a dead member from a busy one, so load would turn into retries, and each timed-out commit has an unknown outcome.

**Choice.** Calls get 4 s. A watchdog looks at calls older than 0.15 s, and ends them only on evidence: their
member is silent or leaderless while another is well, or the Raft term has changed. It sends no probe while a
member's answers keep coming. The short deadline was not built.

All figures: five members over loopback, mutual TLS, etcd 3.4.23, on a shared 32-core machine at a load of 25-45.

Longest gap between acknowledged writes, five trials each:

| fault | client that prefers the victim | client that prefers another |
| --- | --- | --- |
| leader killed | 0.49-0.55 s | 0.49-0.55 s |
| leader paused | 0.68-0.97 s | 0.52-0.76 s |
| follower killed | 0.03-0.11 s | 0.03-0.11 s |
| follower paused | 0.71-0.80 s | 0.03-0.14 s |

**What failed.** The first version left queueing to aiohttp's connection limit, which lets a new call overtake
waiting ones. With 3,000 callers in one process for 5 s, 2,936 calls ran out of time. Behind a first-come
semaphore none did, at 2,390 transactions a second against 2,400 with 64 callers. A call costs the client 0.17 to
0.28 ms of CPU with 64 in flight, and 0.46 ms alone.

**etcd 3.4.16**, the newest on conda-forge, often serves no read for over 4 s after its leader dies. Our test of that
failed in 5 of 6 tries through JSON and 4 of 6 through gRPC, and passes on 3.4.23. We have no cure.

**A node wakes while the other is paused**, on three nodes. The fault tool once saw a gap of 3.84 s. With members and
clients alone, 24 tries gave 0.7 to 1.9 s from the waking, and no call waited over 1.3 s after it. Seven with whole
nodes gave at most 1.9 s. So the cause is not known.
One suspect is a proposal that is dropped without an election, which the watchdog leaves to the deadline.

**History.** Compacting every 10 s, under 5,000 puts and deletes a second of 200-byte values, the database was
12, 17, 20, 20, 20 and 20 MiB at each 10 s.

## gRPC in place of the JSON gateway

**Problem.** At 1,200 cycles a second each member used 1.0 to 1.5 cores. A profile put a third of that in the JSON
gateway, and 7% in applying. Commit `61aea13` is the last with the gateway, and the figures above are from it or earlier.

One call at a time, three members, mutual TLS. Milliseconds of etcd's CPU / the client's CPU (its event loop's share):

| call | JSON, aiohttp | grpcio | grpclib |
| --- | --- | --- | --- |
| read 4 keys | 2.6 / 0.50 | 1.9 / 0.62 (0.34) | 2.1 / 0.69 |
| read 40 keys | 4.1 / 0.42 | 1.9 / 0.60 (0.28) | 1.9 / 0.55 |
| commit 40 keys | 8.4 / 0.65 | 5.2 / 0.81 (0.37) | 4.3 / 0.57 |
| scan 4,000 records, 2 MB | 58 / 12 | 8.0 / 4.2 (0.55) | 8.5 / 3.0 |

The scan's gRPC figures leave out making Python objects of the records. grpclib has no threads and no reconnection logic
to work around, but all its work falls on the event loop, and it ends a broken call by cancelling the caller's task.
It was not run in a cluster.

The main job with cycles of 100 rows, 200 workers back to back, three nodes, two runs each in turn, at a load of 38 to 48
on 32 cores:

| | JSON | grpcio |
| --- | --- | --- |
| etcd, ms of CPU a cycle | 4.9, 5.2 | 3.1, 3.7 |
| homes and keepers | 2.2, 2.4 | 2.7, 3.0 |
| cycles a second | 937, 884 | 867, 956 |
| merge, p50 ms | 52, 58 | 54, 46 |

**Choice.** grpcio, for everything but the hash on the peer port. It saves a third of etcd's CPU, and 15% of the whole refs
path. It costs each worker 10 MB. **Wrong guess:** that the rate and the delays would follow. On this crowded machine
they did not move.

**What gRPC must not do.** Its retries are off, so a commit is sent again only after a failure to connect, or a refusal.
A channel is replaced when it fails to connect, or has been silent for 0.4 s when a call is given up. The old one is
closed only after its last call, since closing cancels the callers.
