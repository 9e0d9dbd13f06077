# Rounds: messages to the leader follow the clock

**Problem.** On 13 nodes a cycle made 56 sends among servers, and the journal and the queue took 6.7 ms of its CPU. We counted every frame by its sender and its method (13 nodes on eight cores, 100 rows, 186 cycles a second):

| sends a cycle, both ways | |
| --- | --- |
| Searches for a new leader, with their pings and cancellations | 19 |
| Puts, and the keepers' polls | 12.5 |
| The index | 8.7 |
| Letters between members | 4.7 |
| Reads, transactions, appends and merges | 5.2 |
| Members calling each other to keep connections ready | 1.8 |

**Wrong guess.** We took the cycle's own calls for the largest part. But any call that waited 0.1 s had its process ask every member whether it now led, hold that question for a second, and ping. So a busy cluster searched all the time, and leaders that lost a fifth of their time to it resigned.

## The roofline

A commit needs a message, a sync and an answer at a majority, whatever it carries. With a batch every 30 ms, 13 members and 13 fronts make about 3,500 sends a second: 1.2 a cycle at 3,000 cycles a second.
What must grow with the cycles is small: a cycle changes 11 keys in 3.3 kB, which a member applies in about 10 µs.

## What each change gave

Single runs on eight cores of a busy machine, where equal runs differ by a quarter. So trust the counts first.

| change | before | after |
| --- | --- | --- |
| **A slow call asks one follower whether it still hears the leader,** and searches only if not. A front that has just committed asks nobody. Sends a cycle for searching, on 13 nodes, in a run that still had one election | 19 | 1.3, at three times the rate |
| **The journal and `home` run at a higher priority.** Seven nodes, 500 workers, 100 rows: cycles a second; the cycle's p99 | 454; 2.7 s | 508; 1.9 s |
| **Lists and the beat.** `benchmarks/journal.py`, five nodes, µs a cycle: the leader; all followers | 239; 305 | 130; 194. With the native map too, and the second phase below, 101; 119 |
| **The beat by itself,** with lists. Seven nodes, 300 workers, 10,000 rows: batches a second; followers and leader, ms a cycle | 190; 4.2 | 40; 2.6 |
| The same with 32 workers: ms a cycle; cycles a second | 8.9; 146 | 6.3; 174 |
| **LZ4 for letters** of over 8 KiB. kB a cycle to 12 followers | 31 to 34 | 12 |
| **Followers call four others a second,** in turn, and no longer all. Sends a second on 31 nodes, by arithmetic | 1,860 | 370 |
| **Bundlers and fronts read the log from their own node's member.** They had read 85% of what the leader sent of it. | 13 kB a cycle | Only the index's part |
| **Pages are encoded natively** for checkpoints and scans. µs a row | 0.59 | 0.15 |
| **A queue's pack rides up to 64 KiB.** One with a leaf of the tree, or over 60 merges, had been put to all holders and then read from them by every front. | Two more trips for a cycle | Not timed |

The native map is [the one that was measured before](unreleased/the-leaders-loop.md): 25 µs a cycle to 5.7, on every member.
LZ4 is now only on the wire, so the journal's files keep their format, and a supervisor can read them without Arrow.

## Together

On a quiet machine of 32 cores, with 13 nodes and 640 workers, the journal and `home` took 1.4 ms of a cycle's 29. Other roles had changed too by then, and the last two rows above had not.

`benchmarks/journal.py`, on three nodes and eight cores for 45 s, made 5,456 cycles a second: the leader took 108 µs a cycle, the queue 110, and two followers 67. So each loop would be full at about 6,400 a second. **The aim of 10,000 is missed.**
The collector began its first round only after 30 s, as after any restart, so its 69 µs is too low, and the map grew to a million keys. We did not see it level off at that rate.

On 31 nodes and 16 cores, at 215 cycles a second, these were the sends a second, both ways: puts 6,100, the index 3,000, the cycles' calls to the leader and the queue 1,400, letters 1,050, and 1,900 of polls and pings. Only the third grows with the rate, up to about 3,300.

Under 150 workers on five nodes, we paused the leader's node for 3 s and then killed the next leader. The longest gap was 536 ms, against 708 in 0.8.0, and 650 with only the journal paused. One run each.

## When to keep a beat

| signal | result |
| --- | --- |
| The calls that wait at the leader | Kept. But a leader that is first on its machine answers in 3 ms, so with 500 workers it saw 20 calls, and made 150 batches a second. The crowd was in the fronts. |
| How late the fronts' loops run | It found fronts that are short of CPU: 35 batches a second, and followers from 1.5 ms to 0.8. It missed those that wait for the index or the holders, though their cycles took 1.4 s. |
| The operations under way in all fronts | Not built. The beat's own delay raises that count, so from about 500 cycles a second it would always be at its longest. |
| **The age of the requests that commit** | Kept: a beat is a fifth of their mean age, while over 200 transactions come a second. So it adds about a fifth to a cycle's time, whatever made that long, and nothing to a quick one. |

With fewer than six followers the share is less, since a batch then costs little.

**Rivals.** A merge that holds a reservation waits for no round, but it does wait for the leader's beat. On the bad day (seven nodes on eight cores, 96 workers) that still paid: 230 cycles a second against 188 with no beat, and the merge's p99 was 0.54 s in both.
A turn takes about three beats, so a line could grow without end. The beat therefore stops while over 32 rivals wait at one branch. Only the simulator has tried that.

**Phases.** An answer says when the next batch leaves, and a front sends a quarter of a beat before that. With only that phase, a quick read was answered just after its front's round had left, and the commit that followed waited a whole beat.
So quick reads and merges leave earlier, at 0.55 of a beat. In `benchmarks/journal.py` a cycle went from 312 ms to 250.

## Not built

| idea | why |
| --- | --- |
| One call for a list of merges | A round's merges already share a send. A list would save about 8 µs of the queue's 130, and needs answers in parts, since a reservation may hold one merge for seconds. |
| Cheaper frames and futures | A small call costs 16 µs at both ends together in a stream, and 69 alone. The rest is the kernel's, and only fewer sends cut it. |
| `SCHED_BATCH` for the other roles | 501 and 506 cycles a second, against 508. |
| Archiving packs in bulk | Each write's pack is still an object, with seven copies on 13 nodes, which share their calls. In an archive, a commit could be read only through the index, and the packs of abandoned branches would never be freed. `check`, backups and the ledgers would all change. |
| Zeros written ahead in the journal's file | With a beat a member syncs 30 times a second, so it would save under 1% of a core. |

## Rounds that miss their batch

**Problem.** On 13 machines a branch took 150 to 180 ms, though it has two steps and the beat is 35. We traced each request's waits on 13 local nodes (eight cores, 600 workers, 1,000 rows, op ids archived). These are medians, in ms:

| request | in all | its steps in series |
| --- | --- | --- |
| Branch | 117 | Archive 38, beside a read of 29; commit 58 |
| Import | 428 | Put 134; append 62; index 59; commit 69 |
| Merge | 151 | Archive 38; queue 74 |
| Delete | 121 | Archive 39; commit 59 |

A commit took two beats of 31 ms, where one should do. **56% of the rounds missed their batch.** A round left a fixed quarter of a beat early, and the answer's way to the front, the front's loop and the way back must all fit in that.

An answer now says how long before its batch the list came. A front that has missed leaves 0.05 of a beat earlier, and one that has not 0.01 later, between 0.25 and 0.6.

| a mean commit in the simulator, with a beat of 30 ms | fixed | adjusted |
| --- | --- | --- |
| A round trip of 2 or 6 ms | 24 | 24 to 25 |
| 10 ms | 54 | 34 |
| 14 ms | 54 | 37 |

On the local nodes, misses fell from 52% to 25%, and a commit from 66 ms to 57. But their cores were full and equal runs differ by more than that, so **no gain in the rate is shown.**

| other ways to shorten the series | verdict |
| --- | --- |
| [Seek op ids on the leader's beat](../experiments/op_ids_on_the_leaders_beat.patch), and not every 50 ms | The archive took 37 ms for 38, with more probes. Left out. |
| Skip the archive for an op id that the client has just drawn | A first try can be delayed until its retry has been archived. It would need the client to name an epoch, and would not help callers who name their op ids. Not built. |
| Append to the log while the put runs | It would save 120 of an import's 428 ms. But holders read unheard claims from the segment, so a front that died between the two would stop the index. Not built. |
| Wait for a quorum of a round | The journal does, and the index needs one holder of every share. A put goes to k + f owners and needs them all, so it does wait for the slowest of up to twelve. Its name already avoids slow machines. One more fragment would let it drop the slowest, but [a spare's fragment costs several puts](puts-in-rounds.md#spares-were-a-quarter-of-the-holders-work). Not built. |
