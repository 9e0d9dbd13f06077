# Collecting 10,000 small cycles a second

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

**Problem.** A cycle leaves four op records in the metadata map. The collector reads each twice, archives it and deletes it. If that takes longer than the cycles do, each round is longer than the last, and every member's memory grows.

**How it was measured.** `benchmarks/collector.py` writes those records and the log's entries straight to three local nodes. All figures are single runs on three cores of a busy machine, in µs of CPU a cycle.

| | collector | leader | followers |
| --- | --- | --- | --- |
| Before | 55 to 69 | 21 to 29 | 6 to 14 |
| By pages, from a follower | 34 to 55 | 9 to 12 | 8 to 10 for the one that is read, else 4 |

The map became native between those two runs. So the leader's gain is of both changes, and was not split.

**Pages.** The profile was flat: an `Entry` for each record, a sort, a sum of bytes and a loop with three tests. The collector now takes the journal's pages as they come, and works on each with set operations.

**A follower reads.** The leader confirms its position, and a follower answers once it has applied just that batch, by its digest. So the scan is as fresh as the leader's, and no member of another history can answer.

**No round waits for the index.** With all that, the map still grew from 500,000 keys to 810,000 in a minute. The index lagged, the search for strays waited for it, and each round took 8.5 s. That search now runs beside the rounds.
The cost: a collector that can reach all but the index no longer loses its turn, so strays wait for a full collection.

**Storing beside the scan.** The map then still crept up, and we blamed the wait for each archive segment's put. Overlapping that showed no gain by itself: the next run reached 1.3 million keys. The three cores were full, mostly of index shards.

With the shards held to one core, the map stayed between 479,000 and 527,000 keys from 20 s to 110 s. The keeper took 39 to 58 µs a cycle, and no loop of the journal was held over 25 ms. Five minutes take 12 GB of disk, and were not run.
So the collector needs about half a core at this rate. With less, nothing slows the writers, and the map grows.

That run put no objects, so the keeper repaired nothing. With `--objects`, listing added about 10 µs in the first few rounds.

**Not built.**
- Reading each record once, and marking from the archive. Then a round that archived too little would delete live objects. Today it can only archive twice.
- A process of its own. It would cost every node its memory and its start. It becomes necessary where repair and bundling take the other half of the keeper's loop.
