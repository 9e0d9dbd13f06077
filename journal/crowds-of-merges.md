# What overlapping merges waited for

**Problem.** Overlapping merges set the p99. A profile of 0.4.0 gave two causes. A refused scattered attach made up to 1,500 calls to list its conflicts.
And on the bad day, the slowest merges spent three quarters of their time waiting for a reservation.

## Listing conflicts

A third of those calls, which find the commit behind each side, were made one after another. Headers and small pages are now gathered, with a call to each machine.
The ids' pages still travel whole, 64 KB for each. Having the other machine pick the ids out was not built, and this change was not timed alone.

## Waiting in line

Whether two merges must take turns was judged by their stale plans. But once two or three reruns have landed, the rest have nothing left to add, and could all land together.
So a merge that joins the line now plans once more at once, and keeps its place.

Simulated seconds until the last merge lands, and plans in all, for 24 merges. Each is the mean of four seeds.

| tries before it waits | eight reruns, each cut in three | every two share an id |
| --- | --- | --- |
| none, as before | 0.69 s, 55 plans | 1.22 s, 69 |
| one (chosen) | 0.34 s, 55 | 1.18 s, 90 |
| two | 0.34 s, 55 | 1.16 s, 109 |
| three | 0.34 s, 55 | 1.12 s, 128 |

## The bad day still misses

One run each, for 12 s into 10 million rows, on 15 machines. The aim was 60% of the clean rate, with a merge p99 of 1 s.

| | cycles a second | merge p99 | CPU a cycle |
| --- | --- | --- | --- |
| Clean, 840 workers | 1,356 | 0.41 s | 34 ms |
| Bad day, 630 workers, no try before waiting | 689 | 13.7 s | 67 ms |
| The same, with one. One machine had 42% steal | 573 | 14.9 s | 76 ms |

Those runs cannot judge the extra try, and the worse one is the one that has it. In the first, 208 of the 220 or so requests that took over 2 s waited longest for the index, in its lane for crowds.
Writes waited there as long as merges. A probe counted as crowded above eight matches a cell, and the bad day's reruns make nine. We had not looked there, since the profile of 0.4.0 blamed reservations.
Three local nodes on a busy machine gave merge p99s of 943, 633 and 1,460 ms for none, one and three tries, at rates that differed twofold. So the choice rests on the simulation.

A merge that is planned again also keeps its claims, and which of its rows were equal to which. That was not timed alone.

**Found on the way.** A removal spoils every reservation, and was held back for as long as any was granted. On a bad day that could be for ever.
Now only the reservations that were granted before it came hold a proposal back.

## The test was right by luck

`test_reruns_that_have_nothing_left_to_add_do_not_wait_for_their_turns` demanded that nobody waits, on seed 0. It failed when two reads of a merge changed places for 0.8.0.
On 0.7.0 it fails for 6 of 40 seeds, and then for 10, since a rerun that still adds rows after its try at once must wait. It now runs 20 seeds, and allows only such waits.
Of their turns, 13 in 558 waited on 0.7.0 and 24 in 601 now, none needlessly. Without the try at once, 131 in 572 did, all needlessly. A second bound of one in 50 was a wrong guess, which 0.7.0 fails too. It is one in 20, chosen after seeing these figures. A reviewing model found the old test wrong, and the new one broader but less strict.
