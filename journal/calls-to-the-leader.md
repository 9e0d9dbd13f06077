# What the journal's leader spends its time on

**Problem.** Every operation of the cluster passes one Python process. A cycle makes nine calls to it: four reads, three commits, an append and a merge. At 5,000 cycles a second
each cycle may cost it 200 µs.

All figures are from three nodes on one shared 32-core machine at a load of 35 to 60, where the same run varies by a quarter. They are single runs unless they are ranges.

## The switch from etcd

`hedgerow bench`, one front a node, 0.3.0 and the journal in turn, before the data path was changed:

| | lone cycle, ms | its CPU in the refs | saturated with 100 rows, a second | CPU in the refs, ms | with 10,000 rows, a second | CPU in the refs, ms |
| --- | --- | --- | --- | --- | --- | --- |
| etcd, relays and homes | 73 | 75 | 313 | 11.0 | 144 | 19.2 |
| the journal | 36 | 19 | 406 | 3.0 | 266 | 4.9 |

The limit of 127 keys went with etcd, and so did [chained swaps](chained-swaps.md), narrowed scans and lanes of deletions.

## Reads that are not confirmed

A linearizable read costs a round to the followers. But an operation ends in a commit, and if that commit succeeds under the leader that answered the read, then that leader had not been
deposed. So the first read is answered at once with the leader's reign, and the commit is guarded by it. The homes run in the leader's process and read its map directly.

| `benchmarks/journal.py`, one worker | median cycle, ms | leader's CPU, µs | a follower's |
| --- | --- | --- | --- |
| every read confirmed | 8.7 | 5,145 | 2,282 |
| the homes' reads direct | 6.9 | 3,975 | 1,835 |
| first reads too | 6.1 | 3,550 | 1,495 |

It gains nothing at saturation, where rounds are shared. Across machines it saves four round trips a cycle. An idle follower fell from 0.009 of a core to 0.005, and the leader from 0.017 to 0.011.

Two things nearly went wrong. A refusal that is not recorded, such as a wrong type, has no commit to confirm it, so it makes an empty one. And pooled reads would have let one caller's quick read make another's stale.

A lease would be simpler, and rests on a clock.

## Packets

**Wrong guess:** that the cost is Python for each transaction. With three busy callers that is so, and the profile is flat: the largest item, keeping keys sorted, is 7%. But with real fronts 35% of the leader's
time was in sending, and a large cluster has a hundred fronts that each have one call at a time. On 36 machines of two cores, where a packet costs 0.2 ms at each end, the leader's machine was full at 330 cycles a second.

So the relay came back, as funnels that only gather packets, and only under load. With 96 calling processes, three funnels and 2 ms of gathering:

| workers in each | | cycles a second | leader's reads and writes a cycle | its CPU, µs | the funnels' CPU, µs |
| --- | --- | --- | --- | --- | --- |
| 1 | direct | 836, 1,062 | 20.0 | 976 to 1,048 | |
| | funnels | 1,118, 1,254 | 4.7 | 761 to 832 | 862 to 951 |
| 8 | direct | 2,560 | 2.5 | 397 | |
| | funnels | 2,736 | 0.5 | 349 | 295 |

They add to the total CPU and to the latency, so small zones have none. Their number and how long they gather follow from arithmetic: about 1,000 sends a second to the leader, at any size. **They have not been timed on separate machines.**
For the same reason, and equally untimed, a large cluster reads the log's entries from followers.

## Tried or estimated, and not kept

| change | result | why not |
| --- | --- | --- |
| One batch in flight, not two | The same CPU, within the noise | It adds half a round trip to each commit. |
| At least 2 ms between batches | The same CPU, within the noise | A busy leader's turns are that long already. |
| At least 4 ms | The journal's CPU a cycle fell from 2.3 ms to 1.6, of 10 in all. A lone cycle's branch and delete took 4 ms, not 2. | A network's round trip spaces batches anyway. |
| Files filled in advance | A sync takes 100 to 220 µs, not 330 | Under 1 ms a cycle, and a file's end would no longer show where its records end. `O_DSYNC` alone was kept: 250 to 320 µs. |
| Small packs in the batch | With the wait for packs simply left out, which is the most that it could gain, a lone cycle took 22.0 ms, not 24.2. | Packs must still become objects, so it adds keys and bytes at the leader, and the collector, `check` and backups would need a second place to look. It is the next step for latency across machines, where it saves two synced rounds. |
| Pushing entries to the index | Not built | It saves one round trip, and wakes every shard for every segment. |
| Guessing the first read from the front's last answer | Not built | It saves two calls of nine at most, and a resubmitted write would store its segment again before it found its op record. |

## The ceiling

The leader alone did 3,700 to 4,100 cycles a second without TLS, at 240 to 260 µs each, and 2,300 to 3,000 with TLS when the machine was busier. **That misses 5,000.** By the profile, a quarter is the merge queue and its packs,
a fifth is frames and sending, a sixth is deciding and applying transactions, and a tenth is giving answers. In 75 s it took about a million keys, with checkpoints, and no tick came over 0.15 s late.
