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
