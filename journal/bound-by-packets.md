# On separate machines, a cycle costs its packets

## The problem

The aim was 2,000 cycles a second into one trunk on 128 cores, four times 0.3.0. On one machine the journal, the lighter pages and the new index
had about halved a cycle's server CPU. We expected separate machines to follow. They did, at first, and then stopped far short of the aim.

The machines were virtual, and slow: a packet costs about 0.2 ms of CPU at each end, and a round trip takes about 4 ms.

## The runs, in order

| source | machines | rows | cycles a second | what was full |
| --- | --- | --- | --- | --- |
| `29ee66c` | 5 of 4 cores, five copies | 10 million | 150; a lone cycle took 107 ms | |
| `29ee66c` | 36 of 2 cores, as `cluster init` then left them | | 330 | The leader's machine, which also stored objects and served clients. |
| `a5361f7` | 128 cores, roles placed by hand | 200 million | 742 to 775 for 15 to 30 s; merge p99 659 to 1,677 ms | The machines that serve clients and store objects. |
| `06299d2` | The same layout, on other machines | 800 million | 566 for 20 s, with 384 workers; merge p99 622 ms | |
| `06299d2` | The same machines | 800 million | 450 offered and held for 600 s; merge p99 468 ms | The leader's process took 78% of a core, and its machine's network 64%. |
| 0.3.0 | The same machines, with one object machine given to its queue | 800 million | 386 for 20 s, with 384 workers; merge p99 771 ms | |

So on the same 128 cores this version does 1.5 times what 0.3.0 does, in one run each. 0.3.0's published 500 was measured on other machines, and our ten-minute figure is below it.
We offered 80% of the peak and ran once, so the most that can be held lies between 450 and 566. Loading took 145 s against 206.
A cycle took 86 ms of server CPU at 450 a second, against 0.3.0's 97 at its peak: nearly all of the saving on one machine is lost in packets.
The fall from 775 to 566 may be the machines, the larger trunk or the load offered. We did not separate them.

On five machines of four cores, alternating, with 10 million rows and 12 s a run:

| | 0.3.0 | `06299d2` |
| --- | --- | --- |
| cycles a second, 96 workers | 105, 109, 76 | 218, 193, 207 |
| server CPU a cycle, ms | 93, 93, 116 | 48, 54, 49 |
| the bad day, cycles a second | 73, 64, 61, all overloaded | 152, 143, 152 |
| its merge p99, ms | 5,037, 5,097, 4,333 | 1,130, 1,187, 1,135 |
| a lone cycle, ms | 192, 208, 209 | 99, 126, 101 |
| merge p99 at 33 a second, ms | 205 | 54, 53 |

After `06299d2` the source changed only in what a refused revert lists, and in the count of keys of removed rows. The benchmark reaches neither.

The second run led to two changes: `cluster init` gives members machines of their own in zones of six or more, and calls reach the leader through
[funnels](calls-to-the-leader.md#packets). The third run has both, and more cores, so we cannot say what each was worth.

## Where the time goes

In the third run a cycle took about 80 packets. In sampled profiles, writing frames to sockets was 36% of a front's busy time, 29% of an object server's and 12% of the leader's.
The leader's queue, which we had expected to be the limit, took 8% of its samples. Merges that overlap had a p99 of 9 s, because each is planned in several
round trips on a front that is already full.

The packets come from fanning out. A write asks every index node of its zone, its claims go to the index nodes of every zone, and its segment and its commit's pack each go to three
object servers. With a hundred processes that each hold a few calls, there is seldom a second message to put in the same packet.

## Options

| option | what it should save | state |
| --- | --- | --- |
| Funnels in front of the leader | The leader's reads and writes a cycle fell from 20 to 4.7, on one machine. | Kept |
| A commit's pack inside the journal's batch | The writes of a pack to three object servers, and a round trip | Not built |
| Claims sent once to each zone, and gathered there for many writes | Most of the index's fan-out | Not built |
| Fewer, larger machines | More messages to a packet | Not measured at 128 cores |
| Choosing the index machines in `cluster init` | Nothing in speed, but the headline would need no edited file. | Not built |

## Wrong guesses

- **That server CPU on one machine predicts a cluster.** A packet on the loopback costs almost nothing, so those profiles hid the largest item.
  We reached separate machines too late in the round to change the design for it. Next time, count packets a cycle from the first day.
- **That the single leader would be the limit.** It was while it shared its machine. But at 78% of a core for 450 cycles a second, it would soon be again.
