# From 9 machines to 49: following the bottleneck

All runs are on small virtual machines whose traffic passes through tunnels that use the machines' own cores, with
a round trip of 1 to 3 ms when idle. Each is a single run of 25 to 40 s, with TLS and three zones.

| step | server machines | rows | offered | cycles/s | merge p99 | what limited it |
| --- | --- | --- | --- | --- | --- | --- |
| first try | 9 x 4 cores | 20M | 96 workers | 161 | 338 ms | latency of etcd, at 76 to 92% of a core on each member |
| relay before etcd | 9 x 4 | 20M | 96 workers | 143 | 383 ms | the same latency, with etcd at 55 to 62% |
| more machines | 48 x 2, and 5 for refs and homes | 100M | 333/s | 6.9 | 95 s | TLS handshakes (`peer-calls.md`) |
| one connection a pair | the same | 100M | 333/s | 263 | 10.6 s | storage nodes at 85 to 90% CPU, on small packets |
| paced index rounds, frames sent together, fewer repair polls | the same | 100M | 333/s | 334 | 1.36 s | waiting for the slowest of 16 index shards |
| index on 4 machines a zone, merges that do not read the trunk | 33 x 2, 12 x 4, and 4 for refs and homes | 800M | 333/s | 333 | 0.12 s | nothing, at this rate |

## The relay

A cycle makes nine calls to etcd, and each index shard polled the log as well. Through the JSON gateway with mutual
TLS, a call cost etcd about 1 ms of CPU. That would have been five cores at 333 cycles a second, and growing with the
number of machines. Batching inside each front is useless when there are a hundred fronts, so one process in each zone
batches for all of them, and serves the log from memory.

**Wrong guess:** that this would raise the rate on 9 machines. It lowered it, from 161 to 143 (one run each, and the
collector began to run between the two). Those runs had a fixed number of workers, and the limit was that etcd's
packets queued behind bulk data on the same links; the relay added a hop. We kept it because it bounds etcd's load
whatever the size of the cluster, and we gave etcd machines of its own. We did not run the large cluster without it.
gRPC has since replaced the gateway (`replaced/etcd-failover.md`).

## Messages, not bytes

At 263 a second the 96 storage cores spent 366 ms a cycle, against about 130 ms on 9 machines, for the same bytes.
Counting from the code gave some 140 calls a cycle: 48 slices of claims (16 shards in each of 3 zones), 24 probes, 9
calls to the relay, about 9 reads of packs, and repair polls between every pair of nodes. On these machines a small
call cost about 2 ms in all, most of it in the kernel and the tunnel. So a busy shard now pauses between rounds, which
lets several slices share a packet, and a node's repair polls are capped at 8 a second.

## The barrier

That held the rate, but the median write took 1.3 s. A write waits for every shard of its zone, and each shard for
every machine that holds a slice. With 16 of each, on machines whose speeds differ twofold, someone is always slow.

Disk decides how many storage machines there are, but only memory decides how many the index needs. With
`index = true` on four machines a zone, a cycle has 12 slices and 6 probes in place of 48 and 24. The median write fell
to 143 ms. In the same step the usual merge stopped reading the trunk's commit, so the two gains were not measured apart.

Considered and not built: one feeder in each zone that reads whole claims for all its shards (45 MB/s each way through
one link, and rising with the rate), and placing a contiguous attach's claims in one slot (a quarter fewer slices,
for a change of format).

## The index outgrew the page cache

The first ten-minute run held 333 a second for 390 s and then stopped almost dead. Each index machine had 16 GB, its
share of the index had reached 13 GB, and its fronts' caches held 3 GB more. One showed 954,000 major faults, with
`kswapd` at 58% of a core. Each fault read ahead and evicted pages that other probes needed, and small probes ran on
the event loop, so the shard also stopped answering pings and its load moved to the other zones, which were as full.

**Wrong guess:** that the Bloom filters made only the directories hot. About one probe in forty passes a filter
falsely, and those are spread evenly, so every page of entries is in use.

| option | effect | taken |
| --- | --- | --- |
| No read-ahead for probes, threads after a slow probe, smaller front caches on index machines | removes the amplifiers | yes |
| Index machines of 5 cores and 20 GB, paid for with one-core object machines | the index fits | yes |
| Entries of 16 bytes in place of 24 | 29% smaller, but ids decided by 94 bits | no |
| Entries of 20 bytes, with addresses relative to the run | 15% smaller, but a run could span only 65,536 segments | no |

With the first two, the run held for ten minutes, with a merge p99 of 169 ms. We changed both at once, so we do not
know how the rate falls now when the index does not fit.

## Beyond 333

At this point 600 a second held on 128 cores and 800 did not: 655 got through. The backlog built in the write (median 1.8 s),
while the merge call's median stayed at 122 ms. We suspected the tunnels. `messages-a-cycle.md` has the profile, and
`replaced/etcd-at-a-thousand.md` the limit after that. The other misses of the time, and what became of each:

| miss | then | what we found |
| --- | --- | --- |
| Twice the machines | 1.62 and 1.55 times | Now 1.67 and 1.73; see below. |
| One machine no faster than the baseline | 296 a second in memory, about 200 on disk | Two fsyncs for each object (`files-or-packs.md`). |
| A scattered value | 47 bytes beyond its own | 31.5 with narrower entries (`index-layout.md`). |
| A long log | over two minutes for 200,000 commits and a pin | Packs were fetched in turn. A log of 100,000 merges now takes 1.6 s. |
| The hour at 33 a second | merge p99 141 ms, and 185 in the last fifth | Duplicates and conflicts probed up to three times (`messages-a-cycle.md`). Now 78 ms, and level. |

## Twice the machines

One run each, 30 s from 10 million rows, with a fixed number of workers:

| machines | cycles/s before | cycles/s now | the store's CPU a cycle |
| --- | --- | --- | --- |
| 3 x 4 cores | 135 | 197 | 32.5 ms |
| 6 x 4 | 218 | 322 | 34.5 ms |
| 6 x 2 | 103 | 128 | 41.2 ms |
| 12 x 2 | 160 | 220 | 41.8 ms |

The store's own CPU a cycle is level, so the loss is outside its processes. With three machines, every copy of the index and
one copy of each object is local. With six, the bytes between machines rise from 1.3 to 2.2 MB a cycle, and the tunnels take
about a third of all CPU. The busiest machines, which also run etcd, saturate while the others have time to spare. Sending claims ahead
raised every row by a quarter to a half, and left the first ratio where it was. Giving etcd machines a smaller share of the
objects was not tried.

Single runs on different machines can give any ratio: three machines of four cores did 124 to 150 a second, and three others 227
to 244. So we repeated it on one set of twelve, with every subset that it divides into, three times each. The means were 201,
335 and 578, or 1.67 and 1.73 times. Against the slow three, the first ratio would have read 2.4.

## Cost against size

A scattered attach at 800 million rows wrote 5.7 MB in a run that began 20 s after the load, against 1.7 MB at a million rows.
Two later runs wrote 3.3 and 2.2 MB, and one of 40 s wrote 2.3. The bytes stored were the same in the first and the last
(1.6 and 1.5 MB), so the excess was rewriting. We take it for the index's merges of what had just been loaded, but did not count by file.

## The ten-minute runs

The table in the docs is of `077a387` and `808cc91` on 194 cores, and of a commit before `bfaa2a2` on 128. Two more runs, of `8367d98`,
were stopped after six minutes at their rates, when the source changed. The run of `5838455` was stopped 20 s into its checks.

0.3.0 (`e255a96`) ran on three clusters within 45 minutes, all slower than those before. In order:

| cores | load | offered, seconds | result | |
| --- | --- | --- | --- | --- |
| 274 | 92 s | 1,500, stopped at 80 | about 900 | |
| | | 1,100, 20 | 1,089, merge p99 880 ms | |
| | | 1,200, 20 | 1,137, 1,924 ms | With 43% of the clients on the index machines' idle cores. No better. |
| | | 1,000, 600 | 999.5, 1,208 ms | A miss, so it was stopped before its final checks. The home took 73% of a core. |
| 194 | 106 s | 1,000, 15 | 607, 8.5 s | Merges queued at the home: the call's median was 4.8 s. |
| | | 800, 15 | 799.5, 489 ms | The queue's machine had been restarted with probes, and its workers were not seen running, so an etcd machine was probably the home. |
| | | 800, 15 | 788, 638 ms | 0.2.0 on the queue's machine, at 70% of a core. |
| 128 | 138 s | 500, 600 | 499.9, 423 ms | Half of the final rows scanned, which is what the budget allowed. Server CPU 83 ms a cycle against 50, and the client's 4.5 against 3.2. |

The slow machines explain much, but **a regression at this size is not ruled out**: the only control is that short run, and the 607 was not traced. A saturated home would give it,
and so would a chain that keeps missing. So on one machine we made each home share a core with two busy loops, under 1,500 workers. No chained swap missed in the periods logged.
Alternating, 0.3.0 did 266, 297 and 299 a second with a merge p99 of 0.8 to 0.9 s, and 0.2.0 did 278, 279 and 246 with 2.0 to 2.8 s.
The longest merges took 7 to 14 s in all the short runs, with either version as the home. We suspect a front that turns to a second home, whose swaps then seldom win.
