# A leader that only orders batches

**Problem.** On 15 machines the leader's process took 0.47 of a core at 833 cycles a second. A cycle made nine calls to it and four to the index about its op ids,
and the leader built every trunk's packs. The aim was 200 µs a cycle, which is 5,000 a second. [Riding packs](riding-packs.md) are a decision of their own.

## Op ids in the archive

Every operation asked a shard about its op id after its first read, and as far as the archive's newest segment. A lagging shard held it for 0.6 or 5 s.
Keys leave the map a round after they are archived, so an epoch now says how far they have left. The probe starts with the first read, and the probes of one turn of the loop share a call.
That takes a round trip out of each operation. It was not timed alone: short runs evict nothing.

**The probes are still made.** We found no exact way to do without them:

| option | why not |
| --- | --- |
| A filter of archived op ids in each front | The lab makes 11 million a day. It would help a benchmark, and a store for two days. |
| The client vouches that an op id is new | It can only for ids that it draws itself. Jobs that rerun choose their own. |
| One probe in flight, with the rest gathered behind it | One stuck shard would then hold every operation of the front. |

## Guesses in place of reads

A front recalls the branch that it has just changed, for two seconds. The write, the merge and the delete then start without a read, and their transaction is guarded by the
revision that was recalled. The usual merge needs only an old copy of the trunk's ref, since its plan rests on premises. Six calls are left of nine, and the merge is not the leader's.

A lone cycle on three local nodes took 21.8, 23.4 and 20.5 ms against 21.7, 24.6 and 23.8, and its merge 2.8 to 3.4 against 3.4 to 4.0.
A wrong guess costs a write its segment. So does a resubmission at a front that had changed the branch just before, unless it is marked as a failover.

**Wrong guess:** that only refusals need a real read. An upload's answer, the list of parts that the store lacks, is no refusal and is not recorded either. A front that guessed gave it
for an op id that another front had recorded, and a test of replays failed now and then. Now anything but a published outcome makes the front read.

## The queue in a process of its own

The queues moved to the `home` of the leader's node. A new role would have needed a new port in every cluster file. Homes spread by the branch's name would keep trunks apart, at one more
round trip for each batch: not built. The leader numbers segments as a batch leaves, with no task and no decoding. The funnels are deleted: on separate machines they had gained nothing.

| `benchmarks/journal.py`, one run each on a busy machine | leader, µs a cycle | queue | cycles a second |
| --- | --- | --- | --- |
| queue in the leader, nine calls | 420 | | 2,176 |
| queue apart, nine calls | 181 | 166 | 2,240 |
| with packs and guesses, one batch in flight | 214 | 139 | 2,316 |
| three in flight | 224 | 136 | 3,318 |

**Wrong guess:** that the rate would follow the leader's CPU. It did not move. A queue built a batch, waited for it, and built the next, so 256 merges in 90 ms was its cap. [Chained swaps](chained-swaps.md) came back.

On 15 machines with writes of 100 rows, the queue apart and the guesses took the leader from 460 µs a cycle to 370, and the queue took 170. The rate stayed near 1,730:
the index had changed in between, and waited for one slow machine. Over half of the leader's time there was in sockets and TLS.
A later run, with the chained swaps and other changes, did 2,231 a second with the leader at 0.90 of a core. So on those machines it is still the cap, near 2,500.
The chained swaps were not timed alone there, nor were a lone cycle or 33 cycles a second.

## Holds of the loop

A backup's cut scanned the whole map in one call, and checkpoints and snapshots copied it. They now read a view: rows that change before they are read are put aside, so it is of one instant.
A member measures the CPU time between two looks, 25 ms apart. Wall time would count a paused process. At up to 540,000 keys the longest hold was 41 to 96 ms, where 200 is logged.
Four steps still take time in proportion to the map: a dictionary's growth, Python's collector of cycles, taking in a snapshot, and writing lost files again. The collector bounds the map.

## The ceiling

On a quiet machine, three runs each, with TLS:

| | cycles a second | leader, µs | follower | queue |
| --- | --- | --- | --- | --- |
| before, with no collector and no packs | 2,688 to 2,927 | 345 to 376 | 71 to 87 | |
| now, with the collector, the index's reads of the log, and packs | 3,042 to 3,531 | 222 to 263 | 105 to 128 | 125 to 141 |

**That misses 200 µs and 5,000 a second.** Half of it is what a follower does too: seven keys a cycle enter a sorted list and leave it again. [Pages and relays](relays.md) came later.

The map stayed at 75,000 to 150,000 keys for 70 s at 2,400 a second, with rounds of 3.5 s in every 5, and it peaked at 250,000 and fell again in the 30 s runs above. **Ten minutes were not run.**
If the collector's node dies, the next takes over after 90 s, and the map grows by four keys a cycle meanwhile.
