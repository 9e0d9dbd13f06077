# Dialling the dead

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

**Problem.** Each link dialled a refusing peer at every tick and for every call. With six of 15 machines dead, [that was 3,400 dials a second](bugs/dials_bury_a_successor.md) for as long as they stayed in the map.

| option | result |
| --- | --- |
| Fail a call at once while its link rests | Not built. A peer that is back would fail calls for an old refusal. |
| Never dial a machine whose address a successor has | Not built. The old one may come back first, and be needed for a majority. |
| A call waits up to 0.1 s for the next dial. An idle link dials after 1% of the peer's absence, and 2 s at most. | Up to 9,500 dials a second in the first ten seconds of an outage |
| **1% for each machine that is away,** and a slow leader's successor is not sought among suspects | Up to 5,800. In one outage of six machines, 5,000 and then 1,600 in the next ten seconds. |

Those are the kernel's counts for all nodes of seed 811, one run each. The old code's first seconds were not counted. On a simulated clock, six idle links make under 600 dials in their first minute and under 200 in the second, where they made 3,600 in each.

A hint for a suspect, or another peer's failure, has it dialled at once. A successor that hangs up is greeted every 2 s by a link that has calls, and every 16 s by an idle one.

**The cost:** work that asks every node waits up to 0.1 s a round for one that refuses. It already waited longer for a silent one.

## When the leader fails

`benchmarks/failover.py --trials 5` at `fe152485`, on nine cores of a busy machine. It runs only journals, with no load, so it times a write to the refs, and not a merge. Seconds, median/worst:

| the leader is | 3 nodes | 5 | 9 | 15 |
| --- | --- | --- | --- | --- |
| killed | 0.07/0.07 | 0.07/0.10 | 0.07/0.07 | 0.07/0.08 |
| paused | 0.47/0.50 | 0.45/0.50 | 0.52/0.58 | 0.51/0.53 |

`benchmarks.leader_faults --nodes 3 --trials 4 --rate 400` at `789a69cb`, on the same cores. With its own 20 that is 70% of the 604 small cycles a second that whole clients reached at `fe152485`. Only the calls of those 20 are timed.

| the leader is | gap between merges: median, worst | slowest call, where 2 s is the aim |
| --- | --- | --- |
| killed | 0.39, 0.95 s | 0.83 s |
| paused | 0.58, 0.62 s | 1.65 s |
| slowed tenfold | 0.46, 0.51 s | **2.78 s** |

A slowed node gives up the lead, but its fronts still show signs of life, so their calls probably stay there. That was not fixed. An earlier run gave 0.43, 2.04 and 2.07 s, but is void: its native modules were stale, and some of the load's merges failed.
