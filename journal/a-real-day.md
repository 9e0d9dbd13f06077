# The lab's real day, and counts on the wire

## The problem

The default mix has 32-byte payloads, fast links, no readers and one trunk, and 0.4.0 looked healthy on it. Separate scripts showed that
any one thing which the lab has stalls its cycles. None of them ran those things together, on separate machines, with every answer checked.
`hedgerow bench --mix lab-day` does. [The method](../docs/reference/benchmark-method.md) describes it.

## How the mix is built

These were settled by reasoning. Only the chosen side was built.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| The quiet figure | A first phase of the same run. | A second run: the machines drift by 15%. Alternating phases: a stall spills into the next. |
| Where neighbours run | On half of the client machines or processes. | Beside the cycles: the delay would be the client's interpreter lock and link. |
| A slow link | A relay on the client's machine, which speaks TLS to the nodes. | Passing TLS through: the certificate need not name the loopback address. Sleeping between calls: the node sees a fast client. Traffic control needs root. |
| Teams' tokens | Derived from the administrator's, limited to the run's refs, and expiring. | Handing them out through the store, where any reader could take them. |
| Checking the storm | It reruns imports that have landed, so each answer is known and the trunk must gain nothing. | Planning its attempts: their number depends on the store's speed. |
| Checking the audio | Each importer has its own trunk, and reads it back. | Teams' trunks: the oracle would need two sizes of row. |

Every process connects with every token before the quiet phase. Otherwise its handshakes would raise the quiet p99, and flatter the ratio.
The mix lacks two things that the lab has: rows that several teams import, and months of history. Its readers read pins, not moving trunks.

## Results

Five machines of eight cores in five zones, with TLS, and seven client machines. Each column is one run, with about 1,000 cycles in each phase, and no wrong answer.
The aim was a clean cycle's p99 within three times its quiet one.

```sh
hedgerow bench --store $URL --machine $I/7 --run day-1 --base b --mix lab-day --rows 10000000 \
    --rate 33 --seconds 30 --open-branches 66 --check-fraction 0.002
```

0.4.0 ran with a copy of the new `bench` package. *Before* is the commit "Add the lab's real day to the benchmark", and *after* is "Record what one machine in trouble costs its writers".

| | 0.4.0 | before | after |
| --- | --- | --- | --- |
| cycles/s | 29.0, overloaded | 32.6 | 33.1 |
| clean cycle, quiet: p50 and p99, ms | 94 and 193 | 86 and 197 | 106 and 231 |
| clean cycle, busy | 1,938 and 21,297 | 240 and 1,443 | 118 and 305 |
| **ratio of the p99s** | 110 | 7.3 | **1.3** |
| the busiest team's p99, ms | 18,705 | 1,479 | 288 |
| slowest merge up, and down, ms | 1,318 and 1,255 | 990 and 309 | 121 and 165 |
| imports of clips that ended in time, MB/s | 31 | 70 | 70 |
| one clip by id, p99, ms | 1,444 | 222 | 77 |
| slow scans, MB/s of their links' 50 | 0 | 0 | 39 |
| fast scans of clips and of rows, MB/s | 79 and 126 | 79 and 139 | 70 and 60 |
| reruns, and their median, s | 643, 0.7 | 437, 1.9 | 406, 2.2 |

The slowest team's p99 *after* was 504 ms. Each node wrote about 2 GB in the busy phase. No phase of 60 s was run.

*Before* ran under a profiler. Its fronts spent a quarter of their samples on the loop, looking up the storm's copies, and even making a branch had a p99 of 921 ms.
No slow scan got its first batch within 30 s. Between the two, requests gained classes and costs, heavy work began to give way in small steps,
and readers began to ask ahead only as far as their link can take. Other changes came too, and none was measured alone on this mix.

What is left:

- **The storm itself is slow:** 14 reruns a second, of the 128 offered. The slow ones that were sampled from the logs spent nearly all of their time waiting for
  one index process to list a crowd's matches, and they slowed from 2 s to 5 s as the copies grew. So the cycles met a lighter storm than a faster store would let in.
- **The fast scan of rows lost over half of its rate,** and the quiet p99 is a fifth above 0.4.0's. Single runs on machines that drift cannot say how much of either is real.
- **A first batch is slow to come:** up to 27 s for clips on a slow link. The fast scans' slowest batches took 4.3 and 2.5 s.

## With one machine down

**The aim is missed: the p99 is 3.1 to 5.6 times the quiet one.** It was 1.9 s before [the quicker failover](no-stall.md), and is now mostly 0.55 to 0.85 s.
These runs had five servers and three client machines, one run each, with no wrong answer. The leader's machine was killed 4 s into the busy phase and stayed down, unless the row says otherwise.

| variant | quiet p50 and p99, ms | busy | ratio of the p99s | most cores that a machine lost to its host |
| --- | --- | --- | --- | --- |
| No fault, under a profiler | 87, 166 | 165, 474 | 2.9 | 2.1 |
| As it is | 97, 211 | 339, 1,178 | 5.6 | 2.3 |
| The same | 85, 179 | 196, 549 | 3.1 | 0.4 |
| On the last source, killed before the quiet phase | 105, 206 | 291, 676 | 3.3 | 0.6 |
| Heavy reads on connections of their own, and send buffers of 128 KB (`experiments/lanes_and_buffers.patch`) | 101, 188 | 189, 662 | 3.5 | 0.9 |
| Writers not gathered onto few fronts, and every request over 60 ms logged | 103, 175 | 184, 841 | 4.8 | 0.8 |

The failover is no longer the cause: the gap is 0.2 to 0.3 s, and the run that had none in its busy phase was as slow. The neighbours move 13 to 19 MB for each cycle, and four machines carry them with two to four cores idle.

**Two wrong guesses.** A lone commit's p99 was about the time that a 32 MB answer takes on a link, so we blamed queues in the sockets. Then we blamed clients that dial again. Neither change helped.
In the logged requests, every kind of call was slow together: a slow branch waited 43 ms for a read of the refs and 81 for its commit, and a slow import 60 for its copies and 21 for the index.
That leaves the fronts' own loops, which also serve the heavy answers, and the tunnels. [Timing every hop](relays.md#where-a-cycle-waits) would tell them apart, and has not been done on this mix.
The next things to try are fronts that serve only heavy classes, and a first answer that is small: 20 slow readers each begin with two of 32 MB.

## Counts on the wire

A machine's own counters take in its other programs, and count a tunnel's packets twice. So packets and bytes are summed over the
connections of the nodes and clients, from Linux's `sock_diag`. A connection that opens and closes between two readings is missed.
Sends and round trips come from counters in shared memory.

Three runs at once, each of 48 cycles at 8 a second on three local nodes, on a machine with a load average of 30, gave 179 to 182 packets,
1.22 to 1.23 MB, 82 to 84 sends and 29.2 to 29.9 round trips a cycle: all within 2.4%. The rate is set so that each cycle bears the same share of the
heartbeats, and is low so that few messages share a send. `tests/bench/test_bench_wire.py` holds these counts from above.
