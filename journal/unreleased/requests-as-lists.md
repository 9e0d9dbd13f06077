# Requests as lists in a front

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

**Problem.** A front spent more CPU on a cycle of 100 rows than all the other roles together. A prototype that handled the four calls of a clean cycle as lists, beside the usual path, took a quarter as much. The aim was a fifth, with one path.

**The aim is missed.** A saturated front went from 3.2 to 3.5 ms a cycle to 1.9 to 2.5, on four cores of a busy machine, in runs 50 minutes apart. Most of that came from [lists of calls](the-leaders-loop.md), [lists of puts](puts-as-lists.md) and storing pages as they were sent. The changes on this page gave 6%.

## The shape

We timed three shapes with no work in them: eight calls, from under twelve coroutines. These are µs a cycle, the best of five (`experiments/list_shapes.py`).

| shape | alone | in lists of 16 |
| --- | --- | --- |
| Each stage is a function over a list | 13 | 1 |
| One driver steps the requests' coroutines, with no task or future | 21 | 7 |
| **Each connection's task awaits a future, and the calls of one turn of the loop leave as one** | 61 | 17 |

They differ by under 1% of a cycle in lists, and 2% alone. So the shape alone cannot explain the prototype's gain, though we built no real stage in the first two. The prototype also skipped the gates, the draft, the queue and the leases, and stated their rules a second time for one case.
We kept the last shape, in which each request has its own error, cancellation and context, and a hard case leaves its list just by awaiting something else.

Lists form by themselves. The leader answers a batch at once, so its requests wake in one turn and make their next calls together.

## Waiting for longer lists lost

A front at 90 cycles a second spends 5.2 ms on each, and a saturated one 2.3. So we held operations back at the door, and started them together, sorted by kind (`experiments/muster.patch`).
The *share* rule starts a list once it is as long as those under way, if they are eight or more, or after 30 ms. The *beat* rule starts one every 25 ms.

Runs on this machine differ by a third. So all fronts changed their rule every 0.6 s within one run of 12 s. Each cell has cycles a second, and ms of CPU a cycle in all roles but the keeper.

| workers back to back | no waiting | share | beat |
| --- | --- | --- | --- |
| 32, on two fronts with a core each | 386; 6.4 | 311; 7.3 | 216; 7.0 |
| 128, the same | 842; 3.4 | 721; 3.8 | 628; 3.6 |
| 256, three nodes sharing four cores | 878; 3.5 | 796; 3.6 | 893; 3.3 |
| 140, with 10,000 rows, seven nodes sharing them | 224; 14.0 | 180; 16.3 | 222; 13.1 |

**Wrong guess.** We had made the share rule the default, after giving the fronts of one cluster different rules, under workers that paused at random before each call. There it saved a front 17%, and a beat saved 9 to 28%.
But a job's calls follow each other at once, so they arrive in lists already, and we suppose that the rule broke those up. It is gone. A beat may pay where packets cost more; we did not try it on separate machines.

Two milder ways gained nothing either. These are ms of a front's CPU, measured in the same way.

| a list of calls leaves | 48 workers back to back | 200 that pause |
| --- | --- | --- |
| In the next turn | 2.47 | 3.75 |
| Three turns later | 2.39 | 3.72 |
| Once the last of its kind is answered | 2.58 | 3.78, and a cycle's calls take 107 ms for 73 |

## What was kept

| change | |
| --- | --- |
| [One timer](turns-for-slow-writers.md) for all operations | It saves each a timer and a timeout. |
| The caches' order of use is kept in C | 71 calls and 1,400 bytecodes a cycle |
| Decoded refs, checked names, routes and the heads of answers are remembered | A cycle decoded a ref 20 times. |
| Bulk deletes and listings lost their own way of sharing calls | Pruning 1,000 branches of a folder took 1.95 s for 2.14, and 2,000 of a cluster 1.04 s for 1.14. One run each. |

They were timed only together. A front with no sockets, and refs in memory, makes or deletes a branch in 86 to 92 µs, where it took 121 to 127. Side by side in one cluster, fronts took 2.07 ms against 2.20, and 2.33 against 2.49.

Later, a pack was decoded without closures or copies. One of a single commit takes 5.2 µs for 9.3, and leaves the cyclic collector 5 objects for 25.

Side by side with the code before all the lists, on two cores each, a lone cycle took 20 and 25 ms for 25 and 28. The bad day made 47, 57 and 60 cycles a second for 49, 51 and 57, and a folder 55 and 53 for 52 and 45.

## The limit

A cycle runs about 50,000 bytecodes in 2,000 calls, at over 40 ns a bytecode. The interpreter has 76% of the time, and the kernel 11. No function has over 3%, and the first two write to sockets.

| part | share of the bytecodes |
| --- | --- |
| HTTP, admission, rights and decoding | 16% |
| The op id, the guess, and the work of a branch, a merge and a delete | 13% |
| The rest: the write, its put and its landing, and the calls | 71% |

With the cyclic collector off, or with caches of 300 entries, a front gained at most 4%. So what is left is the amount of Python, which only a second path or native code for whole stages would cut by half.
