# Past 1,350 merges a second into one trunk

Chained swaps were removed when the refs left etcd: see [calls to the leader](calls-to-the-leader.md). They came back when [the queue left the leader](a-leader-that-only-orders.md).

**Problem.** On 194 cores, 1,500 and 1,800 offered gave 1,379 and 1,316, with nothing saturated (`replaced/etcd-at-a-thousand.md`). A swap
holds 62 merges, took about 45 ms, and a trunk had one in flight.

## Options for the queue

| option | expected | verdict |
| --- | --- | --- |
| Raise etcd's limit of 128 keys | any factor | Fails in a rolling upgrade, and on an existing etcd. |
| Write the marks of merges in nested transactions, as maxima | about 110 merges a swap | The verdict that two members vouch for covers only the outer guards. |
| Write the marks after the swap | 125 a swap | A crash between the two leaves a merged branch unmerged, so every replay would have to repair it. |
| Send the next swap at etcd's first answer, before the second witness | about 1.4 times | Leaks a tentative revision out of the refs. |
| **Guard the next swap by the ref's value** | limited by the home's CPU | Built. |

Only the last was built, so the others' figures are arithmetic. A revision is known only once a swap is answered, but the value
is known once its pack is built, since a pack is named by its content. So up to four batches are built, stored and sent without waiting.

**Why a value is as safe as a revision here.** After a lost swap, the queue already read the ref again and landed on whatever it
held. Finding the same value at another revision therefore led to the same commit. The op records and the fence are guarded as before.

Swaps that leave together can reach etcd in either order, so a chained one leaves 3 ms after the one ahead. In 120 s at 2,000 a second, 8
of about 4,300 chained swaps missed. After a miss no new batch starts until all in flight have ended. Without that rule each new batch would
be built on a doomed head, and the queue would stay serial for as long as the backlog lasted.

## The queue was not the only limit

These runs have writes of 100 rows, so that only the refs are busy: 88 server cores, 2,000 cycles a second offered, one run each.
The last two ran on the same machines.

| source | seconds | cycles/s | merge p99 | the collector's rounds |
| --- | --- | --- | --- | --- |
| chained swaps | 40 | 2,001 | 0.66 s | 7.6, 10.1, 12.7 s |
| chained swaps | 120 | 1,724, and 872 in the last fifth | 27 s | 7.5, 28, 55 s |
| 0.2.0 | 120 | 1,677 | 30 s | not recorded |
| chained swaps, and the collector below | 120 | **1,998** | **0.99 s** | 9 to 14 s |

**Wrong guess:** that the 40 s run had shown the gain. It ended before the collector fell behind. And **0.2.0 also kept up for its first
minute**, because on these idle links a swap takes 10 to 40 ms. So this table shows the collector's gain, not the chain's. The chain
matters where swaps are slow: beside bulk data, or between distant zones. See the last section.

A round was one serial chain of calls, and a long round leaves more keys for the next, which etcd then serves more slowly. We changed five
things at once, so their shares are not known:

- etcd walks the whole rest of a range for each page, under a lock that writes need. A scan now ends at the common prefix of its last page.
  In a model of 500 pages of random keys, widening straight back to the whole range saved only half of the walk; widening by one character first saves over three quarters.
- The log moved one block at a time, in seven calls. At four blocks a second that nearly filled a round. It now moves eight at a time.
- Full transactions of deletions pass the relay, where each held up a batch of ordinary commits. A backlog gets up to 12 lanes.
- The last four steps of a round run side by side.
- An idle store rested for 30 s, so a sudden load met its first round with 240,000 keys. The collector now watches the log's end.

The narrower scans nearly lost data. `Listing.scan` ignored the end of its range for parked refs, so the mark of a full collection would have
skipped live branches. The parking simulation failed on five of its tests before the change was committed.

**Review** by a model that had not written it ran 300 more seeds, with a backlog of 1 or 2, lost calls, two homes, rival collectors and mixed
versions, and found no wrong answer. It found a reservation that outlived its landed proposal, a batch that failed when the unstored pack ahead
left the cache, and an error that could end the collector. All are fixed. Left: during a rolling upgrade, an old relay refuses a guard by
value, which costs a retry on a private branch with 42 waiting writes.

**The next limits,** from the last run: the home used 0.7 to 0.9 of its one core, and the keeper that collects nearly all of its own.

## What the chain gains by itself

On three machines with 80 ms round trips, 420 threads that only merge did 232 a second against 162 and 168 for 0.2.0, and on three others 227 against 155.
The median fell from 2.3 s to 1.4 or 1.5. Whole cycles showed nothing there, since their writes took 12 s and no queue formed.

On one machine there is no gain. With writes of 100 rows, three alternating runs gave 840, 897 and 821 against 869, 935 and 889, so 3 to 8% less. The
collector's first round should now fall inside those 20 s, where before it came after them, but we did not separate the two.

## The run at 1,500 failed

We sized a cluster of 274 cores for 1,500 cycles a second of 10,000 samples, and it did about 900, with the median machine at 82% CPU. A fixed loop took 0.36 to 1.10 s
on its machines, with up to 14% stolen, and loading took 92 s where 194 cores had taken 70. `scaling-out.md` has the runs that followed.

**Wrong guess:** that machines of one size are as fast as last time. We tested them only after 100 core-hours were spent. Time the load, or a loop, before choosing the rate.
Eleven index shards a zone in place of eight also cost each cycle 12 more messages, which we did not measure apart.

So the chain and the collector are shown at 2,000 a second with small writes only. **At full size they have not raised the headline.**
