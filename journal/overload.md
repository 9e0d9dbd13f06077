# Overload

**Goal.** Three times the peak load, or 4,000 clients that all retry at once, should leave throughput within 20% of
the peak, and memory bounded. A large merge should not be starved.

**Method.** `benchmarks/overload.py`: three local nodes with one front each and no TLS, and real clients in threads that
import 300 rows into four branches. For the retries, every node is stopped for 5 s under 4,000 clients, and counting
starts as they resume. Three times the peak is offered by 4,000 clients, so the backlog cannot pass 4,000. Windows were
10 to 15 s. **Other work overloaded the machine throughout** (load average 70 to 140 on 32 cores), and the peak itself
moved by a third between runs.

| imports a second | peak | three times the peak | all retry | 192 clients afterwards |
| --- | --- | --- | --- | --- |
| signs of life four times a second | 267 | 229 (86%) | 184 (69%) | 230 |
| twice a second in a crowd | 316 | 260 (82%) | 207 (66%) | 268 |
| rarer the longer a client has waited (chosen) | 209 | 180 (86%) | 195 (93%) | 201 |
| the same, run again | 243 | 199 (82%) | 183 (75%) | 262 |

Three times the peak met the goal in every run. **The retries met it in one of the two final runs, so that is not shown.**
It needs a quiet machine, with the clients elsewhere. No client saw an error. All the nodes' processes together held
2.0 to 2.5 GB at the peak, and 3.3 GB at most in a crowd.

In a crowd a front spent 8.3 ms of CPU on an import, against 4.9 ms otherwise. We put that down to the `100 Continue`
that it sends to each waiting client, and made them rarer. The price is that a client that has waited long takes up to
6 s to leave a dead node.

**On a quiet machine** (ee2dabf, 32 cores, clients on the same machine, 10 s windows):

| | peak | three times the peak | all retry | 192 clients afterwards |
| --- | --- | --- | --- | --- |
| imports a second | 453 | 407 (90%) | 367 (81%) | 411 |
| server CPU for each, ms | 19.4 | 21.3 | 23.2 | 20.7 |
| memory of all nodes, MB | 2,003 | 2,834 | 3,276 | 3,420 |

Both met the goal, with no errors, but the retries by one point in one run. A second run peaked at 569, a quarter
higher, and was cut off before its crowds gave figures. So the margin is well within the noise. Memory rose in every
phase and had not fallen by the last.

**Release against release,** three alternating runs on such a machine, with no errors:

| | peak | three times the peak | all retry | memory of all nodes at the end, GB |
| --- | --- | --- | --- | --- |
| 0.1.0 | 517, 560, 524 | 86, 84, 91% | 73, 49, 81% | 3.6 to 3.7 |
| `808cc91` | 630, 624, 605 | 91, 82, 102% | 76, 81, 83% | 4.4 to 4.5 |

The retries still sit on the line. An import then takes 16 to 17 ms of CPU, against 13 at the peak, which is the whole loss.
Nothing more was tried against it. The newer release holds 0.3 GB more on each node.

Then `5838455` made fronts fall silent when the refs do, which could have fed an overload. Its first three runs were alarming: 54, 112
and 37% at three times the peak, and 34, 100 and 32% for the retries. But the cores had waited 219, 82 and 278 s for the host, against
4 s at most before. Alternating with its parent on a quiet host, in windows of 6 s, it did 91, 93 and 97% against 93, 89 and 94, and
79, 83 and 83% against 74, 83 and 79. We did not run the parent on a starved host, so the change may still do harm there.

**It did cause resends.** With all three members stopped for 2.5 and 3.5 s, 24 imports of 20 MB were sent 47 and 56 times. Silent refs were the
wrong test for being cut off, since slow refs are silent everywhere. A front now asks whether it can reach most of the relays, and only
when the refs have not just answered it, so a busy cluster sends no such call. The same imports were then sent 24 times. It also covers a
lone merge that waits at a cut-off home. Refusing at the relay when it has no quorum was the other option; it would miss that merge.
The starved host was not tried again.

**Memory of one front.**

| case | result |
| --- | --- |
| 4,000 uploads of 1 MB at once | 2,551 MB, and 1,454 MB once aiohttp's buffer was cut from 256 to 64 KB. It still grows with connections. |
| 500 answers of 32 MB that nobody reads | Under 1 GB more. Nothing had bounded these; now they share a gate, and a stalled one is dropped. |
| one write of 2.14 GB (16,300 clips) | 2,366 MB, in 36 and 37 s, with no retry. A larger one is refused before it is sent. |

**Starvation.** A merge that proves stale twice reserves its segments, and the queue holds back what would change them.
In simulation, against two writers of overlapping values, it lands at its third try, and without the reservation not in 30 s.
The reservation is now sized by the latest try rather than the one before, which had cost a fourth try. A far slower
operation can take it over from a quick one. It lives in one home's memory, so it does nothing while two homes compete.
