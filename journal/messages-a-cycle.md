# Fewer messages a cycle

**Problem.** On 128 cores the store held 600 cycles a second and no more, and nobody had profiled it.

**How we knew.** We counted CPU by process, and packets, on each of 22 machines (56 cores) at 461 cycles a second. The
store's own processes took 49 ms a cycle, and the machines' network tunnels 26 more. An etcd machine sending 9 MB/s and a
client sending 103 MB/s paid the same for their tunnels, with the same count of packets. So the price is about 0.11 ms a
packet, both ends together, and bytes are nearly free. A cycle made 165 packets, and by the code 47 calls with four shards a zone.

| calls a cycle | before | now | how |
| --- | --- | --- | --- |
| slices of claims, fetched by the shards | 12 | 0, and 12 that need no answer | The writer sends them while it stores the segment. |
| probes | 6 | 6 | The probe for rivals names the segment in place of sending its claims again. |
| calls to the relay | 9 | 7 | The front remembers its own log entries and merges. |
| reads of packs | about 4 | about 1 | The merge and the delete go back to the write's front. |
| look-ups of op ids in the archive | 4 | 4 | |
| puts, the append and the merge's landing | 8 | 8 | |

**Announcing claims.** A shard's round used to wait for the slowest machine that held any slice. Now the slices are there
before the log entries are. They are only a cache: each is checked against its entry, and a lost one is fetched. With the
smaller changes above, the same machines went from 461 to 500 a second (one run each), and the median write from 381 to 256 ms.
We had expected more. By count the old slices already shared packets, so the gain is in waiting and in Python, not in the tunnels.
The new index and the object logs then brought those machines, with six more cores for etcd, to 678.

**Entries from the log's home.** Relays used to scan etcd for each round of each shard. They now ask the sequencer, which
remembers its last 4,096 entries.

**A contested merge probes once.** Duplicates and conflicts are 2% of merges, so their median is the p99. They asked the
index the same question up to three times. At 33 a second they now take 40 to 74 ms, against 24 for a clean merge.

## Not built

| idea | estimated gain | why not |
| --- | --- | --- |
| Skip the first read of a merge and a delete, and guard on remembered revisions | 2 ms of 55 | The queue would have to guard the source too. |
| A filter of archived op ids in each relay | 3 ms | It grows by 5 GB a year at the lab's rate, so it would help only benchmarks. |
| Pick an object's name so that the writer's own machine owns it | 3 ms | Disks would fill as unevenly as clients choose nodes. |
| Our own HTTP server in place of aiohttp | 1 ms | The front's profile is flat: about 45% is sockets and TLS, and no engine function has over 2% of its own. |

## What the large runs broke

- **TLS keeps its largest buffer.** A keeper that sent 24 MB objects to 69 peers reached 1.8 GB, and one was killed for
  memory. We first blamed the bundler's arrays and the allocator. It was OpenSSL's memory buffer, one for each connection,
  which never shrinks. Frames now leave 512 KB at a time, under flow control. With 20 peers, a test process went from 646 MB
  to 163, and a 24 MB call from 104-117 ms of CPU to 45-49. Calls of 1.2 MB and under cost the same within the noise.
- **Reads behind puts.** One saturated machine fell 16 s behind with its copies, and reads of packs waited behind them on
  the same connections. A read now goes last to a machine that has an old call outstanding.
- **A hedge that fed itself.** At 1,000 a second the rate once fell to half after 190 s and stayed there. It began as we
  loaded a second cluster, so we blamed the neighbour. But the first shard of every zone was at twice the others' CPU: probes
  under 4,096 claims ran on its event loop, however many runs there were, and callers who waited 0.6 s sent the probe to the
  same shard of the next zone. Probes now go to threads by claims times runs, and hedging stops while a tenth of calls are slow.
- **The final check timed out**, in three runs at 1,000 a second, so their contents were never compared.
  **Wrong guess:** the log. Each of 114 fronts did need all of it, once for each request in flight, through three relays whose
  caches were too small. Old blocks now come straight from their objects, and one look-up serves all waiting reads. That was
  worth fixing, but the next check timed out too. The busiest producer's bundler was 18,000 segments behind, so each window of a
  scan visited 17,000 segments. It ran on a one-core object machine, put its long merges before new segments, and threw a part
  away whenever it lost a swap. Bundlers now go to the index machines, bundle what is pending first, and retry the swap.
  The next runs compared every cell: 3.8 billion rows in 8 minutes at 500 a second, and 6.0 billion in 8 at 1,000. That is only
  0.2 million rows a second for each reader, whose scan goes through one front, and most fronts there have one core.
  The benchmark's backlog counts only cycles, so nothing but the scan showed this one.
- **The index outgrew memory again.** With 32 GB for the index in each zone, 1,000 a second held for 135 s and then fell to
  between 500 and 700, at 38,000 page refaults a second. It slows down now, where it used to stop. Ten minutes at that rate add
  4.5 billion entries, or about 100 GB a zone with the load, and 1.5 TB of disk. The machines come with 4 GiB a core and
  24 GB of disk each, so the ten minutes need 188 cores for their memory and disks, though the CPU of 128 is enough.
