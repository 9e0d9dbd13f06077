# What the leader costs, and relays

**Problem.** The leader took 0.4 to 0.6 ms of a cycle on separate machines, over half of it in sockets and TLS, for five or six calls from some 60 fronts.
The aim was a third of that, and a queue and a collector that keep up with 5,000 cycles a second.
**The third is missed:** the leader takes 0.25 to 0.36 ms there, and 15 machines did 2,592 cycles a second at best. On one quiet machine the journal alone does 5,000 to 6,200, where it did 3,400 to 4,200,
but [the collector](#the-collector) stopped there after 20 s, and its mend has only been simulated.

**Method.** Fifteen virtual machines of eight cores, writes of 100 rows, 1,400 workers back to back, 13 or 14 s, one run each. Each run elects its own leader, the
machines differ by a fifth or more, and in some runs one lost half of its cores to its host. So differences of a tenth prove nothing.

## Where a cycle waits

Every machine was 40% idle, and the leader's process showed 0.8 of a core. Yet a delete, which is one commit, took 70 to 90 ms.

**Wrong guesses:** the syncs, and then the tunnels between the machines. Only then did we time every hop (`experiments/timed_hops.patch`, on the commit "Relay the calls of busy fronts to the leader, a list at a time"):

| mean, ms | direct | relays, one batch in flight |
| --- | --- | --- |
| a sync of the journal | 1.9 | 2.7 |
| a put of a segment; a question to the index | 13; 17 | 17; 10 |
| lateness of a timer in a front; in the leader | 1.3; **9.7** | 1.9; 2.2 |
| a batch, from leaving to committed | 26 | 16 |
| a commit as a front sees it; from the leader's own machine | **79; 74** | 61; 35 (direct) |
| a merge in the queue | 197 | 83 |

The leader's loop was full. It ran for 0.65 of the time and waited for a core for 0.17, and its host took more. A turn of it took about 10 ms, and a commit waited for about seven.
A share of a core says little on such machines: look at the lateness of a timer.

## Relays

One front seldom has two calls to send at once, which is why [its beat](few-busy-fronts.md) lost. A node has, so its `home` sends all that has come since its last message was answered.

| choice | why |
| --- | --- |
| On the caller's node, not on a follower or beside the leader | The extra hop stays off the network, and the number of relays grows with the cluster. |
| Clocked by the answers, not by a beat | There is nothing to tune, and a slower leader gets larger messages: about 26 calls each. |
| Only above 3,000 transactions a second | A lone cycle and a small cluster pay nothing. A front reads the rate from the revisions of its own commits. The threshold was not varied. |
| Quick reads become one read | Each read for a new branch carries the trunk's pack, of up to 8 KiB. |
| Merges stay direct | A reservation holds one back for seconds, and it would hold its whole message. |

All the runs, by the machine that led. Other work changed the store between them, and those marked † were being profiled or timed.

| leader | variant | cycles/s | merge and cycle p99, ms | leader, µs a cycle (its cores, to one digit, over the rate) |
| --- | --- | --- | --- | --- |
| A | before this entry | 2,222 | 503, 1,142 | 315 |
| A | direct† | 2,423 | 443, 1,068 | 330 |
| A | first relays, one batch in flight; the same for 55 s† | 2,455; 2,075 | 453, 1,170; 547, 1,554 | 245; 290 |
| B | direct†, twice | 1,933; 1,909 | 599, 1,278; 613, 1,298 | 415; 420 |
| B | **relays†; relays** | 2,220; 2,592 | 505, 1,230; 435, 1,003 | 315; 270 |
| C | direct†, one batch in flight | 2,050 | 566, 1,389 | 390 |
| C | first relays† | 1,957 | 610, 1,661 | 360 |

The first relays did not join reads, and left out the leader's own node, whose fronts then sent it four fifths of its messages. One batch in flight showed no clear gain, so two stay.

**Relays take a tenth to a third off the leader, and a gain in the rate is not proved.** They empty its loop, whose timers are 2 ms late and not 6 to 10.
They cost the homes 0.5 ms a cycle. **Wrong guess:** that commits would then be quick. A relay's message takes 40 ms, and a call first waits for the one before, so a commit still takes 66.
Two messages in flight were not tried. The fault test passed a run of 70 s with relays forced on; at its usual rate it does not reach them.

### Why they were removed

They had been judged on writes of 100 rows alone. With the main job's 10,000, at 10 million rows and 1,050 workers, in the order of the runs:

| relays | cycles/s | a branch and a delete, median ms | server CPU, ms | the leader's machine | cores that the worst machine lost to its host |
| --- | --- | --- | --- | --- | --- |
| off | 1,619 | 74, 58 | 35.4 | A | 0.6 |
| on | 1,176 | 155, 90 | 39.8 | B | 3.7 |
| off | 1,470 | 88, 67 | 35.6 | C | 1.0 |
| on | 1,321 | 127, 75 | 38.2 | B | 4.3 |

**We took that for a loss, and it does not prove one.** Both runs with relays had the slowest leader, and a starved machine. So did the next run without them, at 800 million rows, and its branch took 129 ms too.
What is certain is a hop and 1 ms of CPU a cycle, for no gain that any run showed, on a path that no ordinary fault run reaches. So they stay out.
**The lesson:** on these machines, who leads moves the rate by a tenth or more. A comparison must hold the leader fixed, or have many runs.
Their code is in the commit "Relay the calls of busy fronts to the leader, a list at a time".

## The map

Seven keys a cycle entered a sorted list and left it again, and `perf` showed cache misses, not Python. Alone, with 250,000 keys:

| | µs a cycle | encoding all of it, ms |
| --- | --- | --- |
| a dictionary and a sorted list | 31.6 | 385 |
| **pages that are dictionaries,** of 256, 1,024 and 4,096 keys | 16.5, 14.6, 13.6 | 140, 115, 109 |
| a dictionary with no order, which is the floor | 8.8 | 104 |

Pages hold 512, since a short scan sorts one. A native map could save at most 15 µs more of over 200, and was not built. Checkpoints are a third as frequent; that was not timed alone.

`benchmarks/journal.py` with 60 fronts of 10 workers, on a quiet machine, three runs of 10 s each. It has only two relays, so their lists are longer than a cluster's.

| | cycles a second | leader, µs | follower | queue | relays |
| --- | --- | --- | --- | --- | --- |
| before | 3,371 to 4,193 | 201 to 262 | 84 to 123 | 133 to 156 | |
| all else in this entry, and a faster graph and heap | 5,208 to 5,620 | 173 to 190 | 54 to 59 | 85 to 93 | |
| with relays too | 5,045 to 6,228 | 139 to 172 | 62 to 81 | 100 to 114 | 104 to 120 |

What is left is flat. No line of ours has over 4% but the sends and the sync.

## The queue

A merge enters its queue without a task. Alone, in batches of 10, 50 and 200, that took it from 84, 71 and 76 µs a merge to 65, 49 and 33, in one run each on a busy machine.
On the separate machines its process takes 165 to 225 µs a merge with its sockets and any relay, so by arithmetic it is full at 4,400 to 6,000 a second.

A head's pack that did not come with its ref is now read from the objects at once. **Wrong guess:** that this was most of a busy trunk's packs. Fronts read few objects even with batches of 57 merges, so those seem to fit 8 KiB, and it seldom applies.

## The collector

Its calls were made one after another, at 50 ms each, and the look after a cold start read every unpublished object in turn. Under load, its first scan took 6 to 8 s, and in three runs of 16 s no sweep ended.
It now reads the next page while it works on one, and four stretches of the log and 32 objects at once. With relays too, that scan took 1.8 s. Over 55 s at 2,075 a second, rounds
took 6.0, 6.9, 6.1, 4.4, 4.2, 3.8 and 3.4 s, and the keys that each archived fell from 109,000 to 38,000.

It then took about 0.2 ms of CPU a cycle, with the keeper's other work. So it **would be at its limit at 5,000 a second,** and probably fall behind. It decodes every op record twice,
once to archive it and once to sweep. Remembering the first pass is the next step. **Ten minutes were not run.**

**In `benchmarks/journal.py` it stopped.** In three runs of 70 s at 4,979 to 5,776 a second, the map stayed under 200,000 keys for 15 to 20 s, and then grew by four a cycle, to between 1.2 and 1.4 million.
The rate held. The log of a fourth run, at 3,581, shows why: the index was 7,000 segments behind, so a round's look in the archive failed, and a collector whose round failed
left the turn for 90 s. Now it tries again at its next round. Keeping the turn was not enough: the failed look also cancelled the round's eviction, so each step now runs to its end.
A retry does not renew the turn's time, or a collector that is cut off from the objects would hold it for ever. Why that index lags was not examined.

## Not built

- **A branch in one call,** with the leader copying the source's head. It saves one of five calls, the cheapest, and teaches the leader what a ref and an op record hold.
- **Sockets and TLS in a native thread.** It would need OpenSSL at build time, and relays take away most of the same cost.
- **Files filled in advance.** Here a sync of 30 kB took 0.5 to 0.8 ms with them and 0.7 to 0.9 without, also beside other writers.
