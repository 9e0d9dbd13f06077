# etcd at 1,000 cycles a second

**Problem.** Once the data path was cheaper, the refs were the limit. We isolated them with writes of 100 or 1,000 rows, on
machines where nothing else was busy. The rate began at 1,135 a second and fell to 637 once the collector started.

A cycle writes nine keys, reads eleven, and leaves four op records that the collector scans twice and deletes. Two
members now answer each read (`two-witnesses.md`).

| step, one run each | offered | result | what we found |
| --- | --- | --- | --- |
| etcd on 2 cores | 400 workers | 798, falling | One lane of deletions managed 4,000 keys a second, and pages of 1,000 made scans quadratic: etcd walks the rest of a range for each page. |
| 4 cores, larger pages, four lanes | 1,200 | 1,087, merge p99 16 s | etcd sent 220 MB/s. A read of the log asked for 256 or 512 parts and used 512 entries, a tenth of what came. |
| bounded reads of the log | 1,200 | 1,190, p99 2.8 s | Merges queued at the home: a transaction holds 62, and a swap took over 50 ms while the collector worked. |
| the next batch staged during the swap; full size | 1,000 | 979, p99 3.8 s | Rounds took up to 48 s. See below. |
| sooner rounds, no long leases, gRPC, rarer hashing | 1,000 | 1,000, p99 0.5 s | |

**Resident keys are what hurts.** etcd's own metrics showed its index locked for 0.3 to over 1 s at each compaction, every
10 s, and that time grows with its keys. Op records stay for two or three rounds, so a round of 30 s kept about 300,000.
Three things kept them, or added to the load:

- Rounds came every 30 s whatever the rate. They now aim at 30,000 keys each, which is every 7 to 10 s at this rate.
- A bundler's largest merges held a lease for up to a minute, so no epoch closed and nothing could be evicted. Each part
  is now listed on the shelf as it is stored. Our first version dropped unused parts when a merge began, and two bundlers
  would have undone each other for ever. They go only when no merge is due.
- Every index shard read the log from etcd at each merge of its files, to learn what had been collected. etcd sent 6 GB in
  a run in which the op records explain 1. Shards now read only the blocks that have moved to objects.

The last row is 300 s on 128 cores, with no final scan. It changed four things at once, so their shares are not known. `etcd-failover.md` measures gRPC by itself.

**Wrong guesses.** We expected `GOMAXPROCS` and `GOGC` to matter in a microbenchmark, and neither did (3.2 to 3.8 ms for a small
commit). Under the real load, with a large heap, collection was 17% of etcd's CPU, so `GOGC` is 300; its gain was not
measured apart. We also thought that larger transactions were the answer to the queue. But etcd's limit of 128 counts
guards across nested transactions, and raising it would fail during a rolling upgrade.

**The next limit** is one trunk's queue. On 194 cores, 1,500 and 1,800 offered gave 1,379 and 1,316. The merge call's median rose to
1.0 and 2.6 s, while a branch still took 70 to 90 ms. The home used half a core, the relays 47 to 65%, and etcd 0.7 to 1.1 of its four.
So nothing is saturated: 62 merges a swap at about 45 ms a swap is the rate. Beyond it, a batch's op records would have to share one key,
or swaps be chained without waiting. `../chained-swaps.md` does the latter.

**Not built: refs as a journal.** Each relay would append its batch to etcd as one value and apply all relays' batches to a
map in memory, so etcd's work would be by the batch and not by the key. Applying is only 7% of etcd's CPU, so we would expect
several times the rate. It needs checkpoints of that map, a new format, and an upgrade with everything stopped. On these
machines memory and disks run out first, so it waits until the refs are the limit again.
