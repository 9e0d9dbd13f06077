# Only a majority gets each batch at once

**Problem.** Every machine votes, so each batch cost a message, a sync and an answer on all of them, though only a majority is waited for.

**Chosen.** At each tick every voter is sent all that it lacks. The first to sync it, a majority and one more, get each batch at once until the next tick. If too few answered, all do. Three or four voters behave as before.
The spare means that one failure delays nothing. More at once delay a write until the next tick. A leader sends everything before its term ends, so any member can follow it.

Fifteen journals with no other roles, on four busy cores, took 400 to 450 commits a second of 500 bytes. Three runs each, in turn, with only `SPARE_PROMPT` changed:

| | to all at once | in bulk to the rest |
| --- | --- | --- |
| CPU ms a commit, all members | 3.48, 3.78, 3.47 | 2.86, 2.12, 2.90 |
| the leader alone | 0.55, 0.58, 0.54 | 0.54, 0.40, 0.55 |
| median wait, ms | 4.4, 6.6, 4.8 | 4.1, 2.9, 4.0 |
| p99, ms | 16, 21, 20 | 28, 18, 24 |

So it saves a sixth of the CPU at the median, where the count of messages suggested two fifths. The leader gains nothing that we could measure, and p99 may be a few ms worse, with fewer to choose from. The machine was shared, and separate machines are not measured.

**Failover is unchanged.** On the same fifteen, writes stopped for 0.13 to 0.20 s when the leader was killed, and 0.56 to 0.65 s when it was paused, five times each.
In the simulator, with 7 of 15 failing at once, ms at the median and at worst in 20 trials:

| fault | to all at once | in bulk |
| --- | --- | --- |
| killed | 130, 560 | 135, 560 |
| silent | 595, 640 | 615, 660 |
| deaf | 1,250, 1,620 | 1,240, 1,570 |

A deaf leader missed the target of 1 s at the median either way, since only it can tell, and it waited a second. Resigning sooner would end a reign at each short pause of the followers.
So it now marks its messages after two ticks, and followers count those as silence. One that was only paused answers before its own count runs out. The last row became 680 and 890.

**Not tried:** no spare, since each slow sync would then be waited for; and relays, which 101 machines may need.
