# A beat from a few busy fronts, or at once from many

**Problem.** A node has a front for each core, and the kernel deals connections among them. On 15 machines that is 120
fronts, each at a fifth of a core, each with some 30 connections of its own. They took 21 of a cycle's 59 ms. A front
that is mostly asleep pays for a wake-up and cold caches at every message: on an idle machine a call of 200 bytes costs
292 µs alone, and 27 µs as one of 32 ([what a message costs](what-a-message-costs.md)).

**Method.** Fifteen virtual machines of eight cores, 10 million rows, `hedgerow bench --saturate`, 12 to 15 s, one run
each. The machines drift by 15%, and the one that leads differs from run to run, so compare only within a table. Other work
changed the store between the tables. The CPU is that of all the servers' processes.

## Fewer processes, and two kinds of beat

The switches are in `experiments/beats_and_transports.patch`. The leader still had its funnels. 700 workers.

| | cycles/s | merge and cycle p99, ms | CPU ms a cycle |
| --- | --- | --- | --- |
| 8 fronts and 2 `blobs` a node | 866 | 621, 1,331 | 59.6 |
| 2 and 1 | 975 | 504, 1,532 | 48.0 |
| 2 and 1; fronts, `blobs` and shards sleep out a beat of 4 ms after they send | 915 | 557, 1,666 | 49.2 |
| 2 and 1; all of a front's small calls leave on a shared beat of 8 ms, over `aiofastnet` | 1,020 | 536, 1,421 | 48.5 |

**Wrong guess.** From the 292 µs we expected most from the beats. They gained nothing: a front at half a core wakes
seldom already, and its calls go to 30 peers, so few of them meet. The number of processes gained a fifth.

## A number of fronts that follows the load

Two fronts would hold a node's scans and imports to two cores, and its cycles to about 100 a second.

| design | verdict |
| --- | --- |
| A fixed half of the cores | Too many when quiet, too few for reads. |
| Only some fronts accept | A loader's eight connections arrive at once, at the one front that all writers use. |
| The client marks a connection in its handshake, and the front that accepts it hands it on | Places it at the first try. But it needs two pools in the client and sockets between fronts, and still has to move connections when the load changes. Not built. |
| **A front that is not needed closes a writer's connection with its answer** | Built. The client dials the node again until it meets a front that keeps it. |

The last one leaves accepting as it was, so a dead or paused front is no worse, and a reader is never moved unless it
was first gathered as a writer. Its price is about four handshakes for a connection, once. Fronts show each other
their loads in shared memory, and each decides alone (`cluster/front/gathering.py`).

| 840 workers | cycles/s | merge and cycle p99, ms | CPU ms a cycle |
| --- | --- | --- | --- |
| spread over all fronts | 1,020 | 553, 1,524 | 50.5 |
| **gathered** | 1,074 | 388, 1,632 | 45.7 |
| gathered, and a self-clocking beat of 8 ms to the leader | 1,075 | 427, 1,450 | 44.5 |

That is half the gain of the fixed two fronts and one `blobs`. These runs include the seconds of gathering, in which all 120 fronts
still open their connections, and a node kept three or four fronts and two `blobs`.

**The first rule churned.** Handshakes were still 1 to 4% of a front in mid-run. A trace of one node showed why: a stall
elsewhere made every front look idle, so writers gathered, and were shed a second later. Room is now judged by a front's
peak over about ten seconds. In the test's model, 60 clients dialled 100 to 470 times for each stall, and now 0 to 23 on average.
On the machines, a traced node then went from eight fronts to three in 3 s, with 74 new connections, and moved none afterwards.

## The self-clocking beat, which lost

A front held its small calls to the leader and the queues for up to 8 ms, but only while earlier ones on that connection were unanswered,
so a lone cycle never waited. It is the commit "Send a busy front's calls to the leader on a beat". Above it added 19 ms to a branch's median and
saved nothing beyond the noise. We gave it its best case, writes of 100 rows from 1,050 workers, where the leader is the limit.

| | cycles/s | branch p50, ms | CPU ms a cycle | sends | packets | the leader's cores, and its node's packets a second |
| --- | --- | --- | --- | --- | --- | --- |
| **at once** | 2,231 | 57 | 15.8 | 19.8 | 40.0 | 0.90, 10,300 |
| on the beat | 1,936 | 71 | 16.9 | 18.9 | 39.6 | 0.86, 8,400 |

Another machine led in the second run, four fronts were being profiled, and one machine lost a quarter of its CPU to its host. So the lower rate proves little, but the counts
show that the beat saves one send in twenty. A cycle takes 9 ms of a front, so even a full one starts under 70 a second, and few calls share 8 ms.

**Chosen: few busy fronts, which send at once.** A beat could pay once a front is several times cheaper.

## What is left

With everything above and the other work of the time, 15 machines did 1,399 a second at 35.5 ms and 84 packets a cycle, of which the fronts took 17.2 ms and `blobs` 6.7.
A lone client is never moved. On three local nodes its cycle took 33.6 and 36.1 ms against 37.8 and 39.8 with 0.4.0, which includes all the other work.
The aims of half the CPU and a third of the packets are **missed**. We did not time 60 nodes, nor one `blobs` against two by itself. Two stay, since audio needs both.
