# No stall when one machine fails

**Problem.** With the leader's machine killed or paused near the top rate, the gap was 0.5 to 1.1 s, but the slowest call took 7 s, and nobody knew where it waited.
On the lab's day a killed leader took a clean cycle's p99 to 1.9 s. At 33 cycles a second that is the tenth slowest of 30 s, so whatever waits after the gap counts as much as the gap.

`benchmarks/one_down.py` strikes one of five local nodes under `hedgerow bench`. The local figures below are single runs on five cores of a busy machine, so trust only large differences.
We found each wait by lowering the slow log's threshold to 0.35 s, and logging every try of each slow call in the clients.

## A herd

At 170 cycles a second, a killed leader gave a gap of 0.47 s and a slowest call of 5.0 s, **six seconds after the election.** Of 1,365 slow requests, 1,116 were on one front, many of them waiting at its gate.
A commit that is in flight when the leader dies is refused, so nearly every node refuses something. A client shunned such a node for 2 s, and closed its connections to it.
The whole backlog then dialled the one node that had refused nothing, and kept those connections for good.

**Wrong guesses,** from adding up constants: an index's 5 s of patience, a lease's 2 + 3 s, and the client's silence of up to 6 s. None of them showed in the logs.

Now a node has a cost: the process's calls in it, times how slow its answers have lately been against others of their kind. A refusal adds to that for 2 s. A node that costs over twice the median and four
is passed over, and keeps its connections. A new connection goes to the cheapest.

| not built | why |
| --- | --- |
| Always the node with the fewest calls | A merge would leave the front that holds its write's plan. A worker with one thread would learn nothing. |
| Delay alone | A slow node comes back with all its connections, and is swamped before its first answer. |
| A refusal multiplies the cost | It is the herd again, at ten to one. |

## Each change

Gap and slowest call, in ms. The leader is the victim.

| change | fault, and cycles a second | before | after |
| --- | --- | --- | --- |
| The client's costs and haste, alone | killed, 170 | 468, 5,033 | 991, 1,038 |
| | paused, 170 | 853, 2,688 | 837, 1,134 |
| Those, and all below but the last two | killed, 33 | 598, 572 | 96, 76 |
| | paused, 33 | 634, 1,527 | 783, 966 |
| | cut off from its peers, 33 | 784, 2,082 | 626, 637 |
| | slowed tenfold, 33 | 320, 3,735, at two thirds of the rate | 512, 1,348, at the whole rate |

In the kills and pauses before, and in all at 170, the victim led etcd too. A later set at 170, with the machine's load near 100, was overloaded before its faults began, and had calls of 1.6 to 7.3 s.
The server's changes were not timed one by one. The logs tell some apart.

- **A silent node is left after 0.4 s, not 1.5,** if it is silent to all of the process's calls. So signs of life come every 0.2 s. That could feed an overload, so after one node has timed out, no other is left in haste for 10 s.
  On the lab's day, on machines that lost up to a quarter of their time, about a dozen calls in 30 s left a healthy node.
- **Tokens share what their process knows, and a thread checks a node that is down.** Before, each of 30 tokens met a paused node by itself, and again every 10 s.
- **An election starts when the leader's connection closes,** not at the next tick. A member that stands also sends its report, or one that stood a moment earlier would wait a tick to hear that it is free.
  This changed the course of every storm, so the two seeds that had met a deposed leader gave way to a script.
- **etcd's leader moves off the journal's node.** Where one node led both, as one in five did, members stood within 0.1 s and were named after 0.4. If both fail within 4 s of coming together, it is as before.
  Going ahead without etcd when it is slow would be safe too, but that is electing without etcd, which deserves its own comparison.
- **One silent process makes its whole machine the last choice,** for the index and for objects. Otherwise the writes that have waited for a paused leader all ask its index next. This was found by reading.
  The two now share one measure of delay (`cluster/calls/delays.py`), which also counts the silence of calls under way.
- **A starved leader resigns.** It measures how late its timers are beyond its own work, and the time that its host steals. Above a fifth, it makes way if a majority follow it, one of them loses under half as much, and etcd answers.
  Slowed tenfold, it resigned after 0.63 s, and had a successor 0.1 s later. Round trips between members would also show a slow link, but cannot tell a slow leader from a busy one, which would then resign for ever.
- **The election timeout is 0.5 s, not 0.6.** At 0.4 s, an idle leader that stalled for little over 0.2 s would be deposed, and no work could hold its loop for 0.13 s.
- **A caller looks for a successor after about 0.1 s, not 0.2 to 0.3.** On separate machines, fronts that had been idle during an election each waited for the paused leader afterwards.

## On separate machines

Eight cores each, with 2 million rows, and single runs. Some machines lost up to 30% of their time to their hosts. No answer was wrong.

| work | the leader's machine | result | aim met? |
| --- | --- | --- | --- |
| The lab's day on five | killed for the last 21 s of the busy phase | Clean p99 899 ms against 437 quiet. Gap 0.25 s. | 2.1 times, **but only against a noisy quiet phase** |
| The same, on the final code | paused for as long | 919 ms against 150. Gap 0.85 s; the election took 0.57. | No: 6.1 times |
| 950 cycles a second on 15 | killed | A new leader in 0.3 s. Slowest call 1.7 s, and the rate held. | Yes |
| The same run | started again 6 s later, and then the leader paused and slowed | Gap 0.77 s, but overloaded: 762 a second, slowest call 8.6 s | No |

The first run's busy phase had a median of 276 ms, and the second's 193, so three times 150 leaves little room for any fault. A pause also costs the 0.5 s timeout, and the tenth slowest cycle bears most of that.
The second run's last fifth, which ends as the machine wakes, had as high a p99 as the whole.

**A machine's return was worse than its death.** Its index stayed thousands of segments behind for 25 s, so its twin answered alone, and over half of the time in logged slow requests went to that one process.
The first runs with 7 s also brought their victim back, so they may have met this as well as the herd.
By the code, two things feed it. A question that one holder refused went to the other with all its claims, though it had heard them. And every question that took 0.35 s was asked twice, however many did.
Now claims go only to a holder that lacks them, and the index hedges within a budget, as reads of objects do. The next section runs a return again, but **a paused or slowed leader near the top rate has no clean figure.**

Three fault runs, of 150 to 200 s on three and five local nodes, made 89 faults and found no violation. The longest gap with one node at fault was 2.5 s, for a node that took connections and never answered.

## An index that returns

**Wrong guess: that it fetched only 40 segments' claims a second.** That line of the log was written while the same machine was being slowed tenfold. Otherwise it fetches about 1,000 a second, which is still no more than arrive.
So only copying runs can close a gap, and logging each shard's position once a second showed that copying was slow. It read 4 MB at a time from the twin's index process, whose loop was over nine tenths full, and then wrote them.

The runs are at 950 cycles a second on 15 machines, with two copies of the index, one run each. The victim holds a shard, does not lead, and is away for 6 s. Level is counted from when its index runs again. No answer was wrong.

| code | fault | copied, MB/s | level after | cycles/s | slowest call |
| --- | --- | --- | --- | --- | --- |
| Before | killed | 28 | 14 s, which was 4 s after the load had ended | 940 | 1.3 s |
| The twin's `home` serves eight parts at once, and the three rules below | killed | 58 | 10 s, as the load ended | 945 | 2.7 s, while another machine lost half of its time to its host |
| **And parts are written while the next are read, with one sync for eight** | killed, 3 s earlier in the run | 86 | **5 s** | 955 | 1.2 s |
| The same | paused | 70 | **5 s** | 963 | 1.5 s |

So the overload did not repeat even before this change. We cannot say how much of it was the two amplifiers, and how much the pause and the slowing that followed the return.
A killed node also takes 8 to 10 s to start, with all its cores busy, so the shard came back 15,000 segments behind, and not 6,000.

Three more causes were found by reading. Tests show them, but none was timed alone.

- **A run was copied only if most of it was new.** Otherwise no later run could be copied either, until the shard had fetched its way past that one. Now an eighth is enough. By the figures above a segment is copied only four times as fast as it is fetched, but the runs after it gain too.
- **A shard that had been paused or cut off waited up to 1 s for each block's announcements,** which had long been lost. It now waits for none that 1,024 segments have overtaken.
- **It rested after each small round,** even when it knew that it was behind.

| not built | why |
| --- | --- |
| Many segments' claims in one call | A run is hashed already, and a value's claims must be worked out again from its object. |
| The twin saves its table when asked | It saved one every 3 to 6 s anyway, and the killed shard fetched nothing: it had heard all that the runs lacked. A large index's tables hold up to 8,192 segments, which is up to 5 s more by arithmetic. |

## Three loose ends

- **`status` called lagging indexes up** after a restart of all nodes, since it compared them only with each other. It now compares them with the log. Writes still wait while the indexes read it again.
- **`gc` was `Unavailable` in two runs with power cuts.** Its job gave up after four tries, which took as little as 11 s. Those runs had outages of 14.7 and 19.4 s, and the run with 11.4 s was clean. It now bears 60 s, as other calls do.
  The simulator shows the fault and its cure. The runs' own logs were not read.
- **The [two hangs](classes-and-costs.md#two-hangs) are still unexplained.** A lease that outlived its attempt would explain both with nothing hanging, but we found no path that leaks one. [A later search did](bugs/retry_waits_for_its_own_lease.md).

## With rounds

`benchmarks/peak_faults.py --nodes 13`, in memory on 32 quiet cores, through the real client. Eight client processes reached 457 cycles a second, which may be their own limit, and then offered 305. Three runs of 7 s each, in ms:

| the whole node of | is | longest gap | the cycle's p99 |
| --- | --- | --- | --- |
| Nobody | | 32 | 129 |
| The leader | killed | 52, 57, 80 | 100, 110, 113 |
| | paused | 745, 670, 485 | 983, 853, 802 |
| | run for 5 ms in 50 | 322, 260, 183 | **2,425, 2,256,** 1,937 |
| An index's first holder | killed | 337, 53, 44 | 364, 138, 106 |
| | paused | 370, 317, 380 | 532, 538, 515 |
| | run for 5 ms in 50 | 156, 179, 244 | 876, 636, 890 |

The slowed leader misses the aim of 2 s. Its timer of 25 ms shows only half of its time as lost, and it had been elected seconds before, so by arithmetic it stays for 1.6 s, where an older one would stay for 0.8.
Looking again at once after a late timer would show nine tenths. We did not build that, since it would also make leaders resign on machines that are merely busy.

## A slowed leader again

A timer that is over 10 ms late met a stall, which began before it was due. So that much more now counts as lost, as far as the process was idle. It takes no further timer, and a merely busy machine shows what it did.
A loss of 65% also counts after a memory of 0.3 s, and not 1.5. A leader that ran for 5 ms in 50 then resigned after 0.5 to 0.8 s.

`peak_faults.py --nodes 13 --processes 10 --seconds 6 leader-slow`, on 32 quiet cores, in turn. The second row also [keeps writers off the leader](sparing-the-leader.md), and [adjusts its rounds](rounds.md#rounds-that-miss-their-batch).

| | top rate | longest gap, ms | the cycle's p99, ms |
| --- | --- | --- | --- |
| Before | 482, 672, 660 | 160, 590, 319 | 2,768, 4,436, 4,287 |
| After | 671, 717, 677 | 210, 214, 190 | 1,741, 1,542, 1,095 |

By themselves, on seven nodes and eight busy cores, the two rules gave a p99 of 1,649 and 1,941 ms, for 2,008 and 1,773. So that does not show their gain.
There, with all changes, one run of each fault of the leader and of a holder had gaps up to 591 ms, and a p99 up to 1,539.

## Two queues after an election

**Problem.** In the lab's load on 13 machines, with 500 jobs a second, the leader was killed. There was no gap, but for 20 s the merge's p99 was 7 s.
The log of slow requests showed that those merges had waited for the homes of two other nodes, and not for the new leader's. They were sent there for 10 s, and ended in groups 2.3 s apart.

A front avoided a home for 10 s once it had failed a call, and we infer that the new leader's had failed a few during the election. So some fronts ran a second queue for the trunk.
A busy queue moves the branch in every batch, so the second lost every swap. It raced for 2 s before each notice, a patience that was meant for a folder's processes.

- The leader's home is now avoided only for as long as it has been failing, and not at all once it has answered another call.
- A home's queue posts its notice after two lost swaps and 0.1 s.

The simulator tests the first rule. On five local nodes at under 200 cycles a second, we made the leader's home fail one call. The merge's p99 was 1,102 and 932 ms before, and 608 and 460 after.
But the runs with no fault differed too, and the stalls of 2.3 s did not appear. So **the cure is not shown at the lab's rate,** nor is either rule's gain by itself.

## What is left

- A node takes longer to start than its index takes to catch up. With two copies, its twin's loop is about nine tenths full meanwhile. A return was not run with a large index, or after a partition.
- A paused or cut-off leader costs the election timeout, and each call that was sent to its front 0.4 s.
- A commit that is in flight at a failover is refused, and its client sends the whole write again. One that writes an op record could safely be sent again by the front.
- A leader whose link is slow does not resign.
