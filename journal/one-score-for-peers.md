# One score for peers, and one table of timeouts

**Problem.** A review of 0.8.0 counted seven policies for choosing a peer, and 314 named durations in 167 files. Reading them showed:

- Six places ranked peers, each by its own mix of the same facts. A read of objects treated a holder that was merely behind like one that was dead. A read of small objects took no notice of one that was behind.
- Three tables of peers to avoid. What one caller had learnt of a hung disk, the next learnt again.
- The simulated networks had their own copies of the ranking, so the real one never ran in them.
- Times that must agree stood apart, as bare numbers. A front's signs of life were `0.2` in one package, and the client's wait for two of them was `0.4` in another.

## The table

`api/timeouts.py` has the times that decide when a process has failed, or a call is raced. No value changed. Related times are now written as what they follow from, such as a leader's tenure of half an election's timeout.

Polls, batching intervals and the lives of caches stay in their modules. They detect no failure, and a table of 300 numbers would show no relation. So do the share balancer's counts of rounds, and the engine's leases, which a folder uses too.

## The score

`Chooser.score` gives a process the worst of: well, behind, beside a suspect, recovering, avoided, suspect. A caller lists the nodes in the order that it prefers, and the score only moves those in trouble to the end. `Chooser.first` is the hedged call. The simulated networks inherit all this.

The role decides which signs count, so callers pass no switches:

| role | what is left out | why |
| --- | --- | --- |
| `home` | Behind, and beside a suspect | A trunk's queue or a run works best if all callers pick one home, and processes differ over such hints. |
| `journal`, `index` | Behind | Their calls wait on purpose, for a batch or for the log. |

Reads of objects, reads of small objects, delegated checks, homes, the journal's followers and the index's crowds now go by it. How long a peer is avoided is the one parameter: 10 s, or 30 s where each try at a dead one costs seconds.

What behaves differently:

- A read prefers a holder that is behind to one that is suspect. Before, it drew lots.
- A holder that has failed a read of small objects also comes last for that process's other reads.
- A follower or a crowd's holder comes later if another process of its machine is suspect.
- A holder that fails a crowd, which another then answers, is avoided for the next.

## What keeps its own way

None of these was built on the score, so the reasons are from reading.

| caller | why |
| --- | --- |
| Questions to the index (`Holders`) | Every write waits for them, so they go by measured times, which a rank cannot hold. They also must keep to one holder, since the others hear of claims in bulk and would have to catch up. |
| Puts (`Load`, `Try`) | They choose a name, and not a peer: the cost of 4,096 rows of owners, with room. A put needs several answers, and hedges by spares or a lower k. |
| Hedging of reads (`Asker`) | One call carries many reads, and a late one is replaced by other fragments on several machines. It shares the score and the budget. |
| Calls to all machines (`Stragglers`) | There is no choice, only when to stop waiting. |
| Repair's fetches (`Maker`) | A machine whose fetch failed stays last until one succeeds. With a time limit, each new try at a hung disk would cost twice the last, from 15 s. |

`Holders` and `Load` share `Delay`, and the suspicion of links. So seven policies became one rank and two uses of measured time, and not one. The source grew by 50 lines, of which the base class and comments are most.

## Cost

The table changes nothing at run time. These figures are of the score's commit and its parent.

CPU for one choice, in microseconds, in three runs of each in turn:

| choice | before | after |
| --- | --- | --- |
| The home for a merge | 1.5 to 2.0 | 2.7 to 3.0 |
| The order of three followers | 5.3 to 5.6 | 4.9 to 5.1 |
| The order of three holders, once for each list of reads | 8.8 to 9.2 | 15.4 to 17.2 |

So a cycle costs a few microseconds more. Its whole CPU was not measured, since no quiet machine was free.

`benchmarks/one_down.py` on three nodes, in turn, on a machine that other work kept busy. The first three runs had two cores and 10 cycles a second, and the last had eight cores and 33. No answer was wrong.

| in ms | before | after |
| --- | --- | --- |
| A follower pauses: longest gap | 381, 327, 560; 134 | 131, 212, 230; 99 |
| A follower pauses: slowest call | 421, 457, 474; 482 | 67, 438, 455; 441 |
| The leader is killed: longest gap | 178, 327, 364; 225 | 245, 152, 304; 77 |
| The leader is killed: slowest call | 77, 234, 331; 205 | 154, 75, 207; 133 |
| No fault: longest gap, and the median cycle | 128 and 60 | 214 and 111 |

The last row is one run of each, and shows how noisy the machine was. So these show no longer gaps under faults, and no gain either. Hung disks and cut links were tried only in the simulators.

**A mistake.** One more simulation had a stand-in of its own for `first`, which lacked the new argument. A search for the helpers that changed did not find it.
