# Elections without etcd

**Problem.** Since 0.4.0, etcd only chose among candidates, so that they did not spoil each other's votes. For that, every member ran a process on two more ports, `pip install .` was not enough for a cluster,
and we kept about 550 lines to found, watch and replace it. Three bugs in `bugs/` were of that code. No promise rested on it, so any other way of choosing is as safe.

## The options

`experiments/election_turns.py` runs the real members in the simulator. These are milliseconds from the fault to the next write, median/worst, with 60 trials for 5 members and 12 for 15.
A killed leader's connections close. A deaf one is heard, but hears nothing, and resigns after 1 s.

| who asks first | a split vote | 2 of 5 killed | 2 of 5 deaf | 7 of 15 killed | 1 of 15 silent | 1 of 15 deaf |
| --- | --- | --- | --- | --- | --- | --- |
| Everyone at once | ends on refusal | 130/550 | 1480/1910 | 415/2270 | 470/5290 | 1950/11590 |
| At random, in whole ticks | is waited out | 80/750 | 1150/2600 | 800/16670 | 470/990 | 1435/2470 |
| At random, in whole ticks | ends on refusal | 70/260 | 1180/1750 | 70/120 | 465/570 | 1025/1130 |
| By rank | is waited out | 120/620 | 1045/1330 | 130/560 | 510/560 | 1010/1040 |
| **By rank** | **ends on refusal** | 120/620 | 1045/1330 | 130/560 | 510/560 | 1010/1040 |

With 15 of 31 failed, the last gives 140/250 if killed, 610/650 if silent and 1160/1580 if deaf, in 20 trials.

Rank alone is enough in these trials, and so are random waits with refusals, which are even quicker when several die. We keep rank since it also puts a starved or unfit machine last, and refusals since ranks can differ
between candidates who hear different members. Where a split is forced, a refusal ends it within 0.4 s, and waiting does not (`tests/consensus/test_elections.py`).

- **No timer of its own.** A prototype waited 20 ms for each better member, which needs a second clock beside the ticks. The best candidate now goes at once if everyone but the lost leader has answered, so the usual failover waits for nothing.
- **Only those that could win count as better.** Otherwise a cold start waits for every member with a fitter machine and a shorter journal.
- **A wrong first try** went at once when everyone had answered, even "I still hear the leader". A late answer of that kind hid the best candidate. Now all must be free.
- **A candidate that gives up tells its voters,** or they would wait 0.5 s for it. The report that it sends on standing again does that, and it replaced the message by which a leader resigned.
- **Equals draw lots for each term.** By name, the same two machines would always lead.

## On real clusters

`python -m benchmarks.leader_faults`, with 20 small cycles a second. Each figure is the longest gap between merges in seconds, median/worst, of three trials, or two on 15 nodes. Chance alone leaves gaps of about 0.25 s.
All nodes shared six cores with the checks of a fault test, on a busy machine. On 3 and 5 nodes the two releases ran at the same time, and on 15 one after the other.

| the leader is | 3, etcd | 3, by rank | 5, etcd | 5, by rank | 15, etcd | 15, by rank |
| --- | --- | --- | --- | --- | --- | --- |
| killed | 0.25/0.38 | 0.24/0.28 | 0.30/0.35 | 0.29/0.30 | 0.89/1.32 | 0.31/0.35 |
| paused | 0.66/0.82 | 0.56/0.70 | 0.61/0.69 | 0.53/0.67 | 0.67/0.67 | 0.65/0.70 |
| cut from its peers | 0.50/0.61 | 0.69/0.75 | 0.62/0.62 | 0.79/0.82 | 0.72/0.77 | 0.67/0.68 |
| cut inbound | 0.89/0.98 | 0.92/1.04 | 0.85/0.89 | 0.84/0.89 | 0.90/0.92 | 0.95/1.00 |
| cut outbound | 0.60/0.98 | 0.59/0.60 | 0.67/0.67 | 0.70/0.73 | 0.95/1.12 | 0.60/0.63 |

They are alike. A leader that is cut from its peers cost about 0.2 s more on 3 and 5 nodes, and we did not find out why.

A follower that flapped or restarted changed the leader in 1 trial of 16. That leader resigned because the restart, on the same cores, starved it.

## What stays of etcd

The upgrade from 0.3.0 reads the old refs through it. All of that is in `cluster/node/migration/`.
`machines.json` names each node's ports, so `Node.ports` still takes the two old ones. Otherwise the note would have been dropped as damaged, and with it the guard against a harmful cluster file.

## The times, as of 0.9.0

A member that has heard no leader for 0.5 s, or whose connection to it closes, polls the others. It asks for votes only if most voters hear none either and have no better journal,
so a member that comes and goes deposes no leader.

Those that could win take turns: by how fit their machines are, then by their journals, then by lot. The first goes at once if all the others have answered, or else after 0.1 s. Each later one waits 0.2 s more.
If two ask together, they are refused, and start again at once. Turns only save time: any member may safely ask at any moment.

A leader that hears no majority for 0.2 s says so, and its followers count it as silent. It resigns after 1 s of that, or if its machine starves it of over a fifth of its time, and a follower's of far less. One that loses under a third first serves for a minute.
A caller asks the members in its map for the leader, which may be a newer machine. While its calls are slow, it asks one follower at a time whether that still hears the leader.
It waits 2.5 s for an election. But while a member names a leader that the caller cannot reach, its calls fail within 0.05 s, so that the work goes to another node.
