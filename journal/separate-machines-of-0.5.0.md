# 0.5.0 against 0.4.0, on separate machines

The aim was 2.5 times 0.4.0's rate on 15 machines. **The peak is 1.7 to 1.9 times at 800 million rows. The rate that held twice within both p99s is 1,100, against 700.**
[The last runs](#the-last-runs) have those figures. The earlier runs gave 1.6 to 2.1 times, and 1,100 against 750, so **the work between them did not move the headline.** It shortened the stalls.

## The machines, and their roofline

Virtual machines of eight cores, joined by tunnels that run on those cores, with a round trip of 1 to 3 ms. A Python loop of 10 million additions took 0.6 to 1.7 s, synced writes ran at
190 to 290 MB/s, and links at 220 to 520 MB/s. At any time one or two machines of 15 lost a fifth to two fifths of their time to their hosts.
Groups A and B are two sets of 15 such machines, in three zones, with seven and five more for clients. They ran at the same time as each other until the last runs of B, and may have shared hosts.

| limit on 15 | a cycle needs | cycles a second (arithmetic) |
| --- | --- | --- |
| Disks, 230 MB/s each | 1.4 MB | 2,450 |
| Links, 350 MB/s each | 1.65 MB | 3,200 |
| CPU, 85% of 120 cores | 40 to 47 ms, and about 15 for tunnels and the kernel | 1,650 to 1,850, less what the hosts take |
| The leader's core | 0.5 to 0.6 ms | 1,650 to 2,000 |
| An index process, at about one core | 10 to 16 ms over 15 | Near its limit at every peak; threads take it to 1.8 cores |

So at 1,300 to 1,400 a second the store is at about four fifths of what CPU and the leader allow, and at little over half of the disks. The fronts take 18 to 23 ms of a cycle, the index 10 to 16, and `blobs` 7 to 9.
The aim needs those halved, and the leader at 0.3 ms.

**Wrong guess:** that the leader's tunnel was the limit. Its machine sent 10,700 packets a second, the others 6,000, and calls to it took 50 ms from outside and 12 from the same machine.
Taking the members out of the clients' URL gave 1,210 a second, giving them no objects either 1,281, and the default between them 1,176. That is within the drift, so `cluster init` is unchanged.
The machines had also seemed half idle, until we saw that the sampling began before the load did.

## The earlier runs

The source is that of "Hold what 0.4.0 replaced and reverted to the laws too" where marked †. The other runs are up to five changes of the source earlier. No answer was wrong; scans compared 0.02 to 1% of the rows.
Each cell is cycles a second, with the p99 of merges and of cycles in ms.

**800 million rows.** The peak is 15 s of 640 workers for 0.4.0, and 1,000 for 0.5.0. An offered rate runs for 30 s, with 4,000 open branches. The rows are in the order of their runs within a group.

| group | release | peak | offered | held |
| --- | --- | --- | --- | --- |
| B | 0.4.0 | 870 (499, 1,268) | 750 | 738 (391, 1,330) |
| B | 0.5.0 | 1,408 (491, 1,190) | 1,250 | 1,268 (799, 1,643) |
| B | 0.4.0 | 752 (575, 1,436) | 750 | 745 (394, 1,119) |
| B | 0.5.0† | 1,290 (639, 1,294) | 1,250 | 1,272 (**1,408, 2,842**) |
| B | 0.5.0† | | 1,100, twice | 1,099 (271, 771); 1,097 (261, 728) |
| B | 0.5.0† | 1,139 (533, 1,432), after the overload | 1,400 | **overloaded:** 1,073 |
| B | 0.4.0 | 685 (505, 1,824), after the overload | 850 | **overloaded:** 457 |
| A | 0.5.0 | 1,093 (719, 1,492) | 1,150 | **overloaded:** 988 |
| A | 0.4.0 | 525 (984, 2,120) | 750 | **overloaded:** 540 |

**10 million rows,** 12 s, in turn:

| work | 0.4.0 | 0.5.0 | target | met? |
| --- | --- | --- | --- | --- |
| 15 machines | 768, 852, 1,045 | 1,151, 1,087, 1,213 | | |
| 3 machines | 338, 290, 281 | 411, 318, 323 | | |
| 15 against 3 | 2.9 times | 3.3 times | 4.5 | No |
| Five, in five zones | 462, 417, 425 | 622, 561, 564 | 1.5 times | No: 1.34 |
| Server CPU a cycle on 15, at the peak and at 33 a second, ms | 50 to 62, and 156 | 39 to 42, and 140 | 20 and 50 | No |
| Packets and MB on the wire a cycle, on 15 | not counted | 99 and 1.63 | 70 and 1.6 | No. 18 and 60 nodes were not run. |
| MB written a cycle, on 15; at 800 million rows | 1.7 to 1.9; 2.3 to 2.9 | 1.4; 1.4 | 1.6 | Yes, in runs too short to flush much of the index |
| A lone cycle on three, median ms | 109 | 101 | 25 | No: it is 20 or more round trips of these links |
| Merge p99 at 33 a second on 15, ms | 153 | 87 | 30 | No |
| The bad day on 15, 630 workers | 529 (2,091, 5,431) | 664 (1,918, 4,124) | 60% of the clean rate, within both p99s | No. Offered 700, it fell to 446. |
| Writes of 100 rows, ten minutes, on 15 | not run | 1,601 of 1,600 (3,319, 3,806) | 5,000 | No. The leader took 0.83 of a core. |
| The slowest call, at 950 a second | not run | 1.8 s | 1 s | No |
| The leader killed for 10 s, at 950 a second | not run | 915; gap 0.5 s, slowest call 6.8 s | gap 1 s, call 2 s | The gap only |
| The leader paused for 10 s | not run | 948; gap 1.1 s, slowest call 7.0 s | the same | No |

950 was about four fifths of that group's peak, where 70% was meant. A machine that is cut off or slowed was not tried at such a rate.
In the ten minutes the backlog stayed level. The first fifth had a merge p99 of 5.1 s, nearly all of it clients starting late, and the last fifth 438 ms.

**The lab's day,** on five machines at 33 a second: a clean cycle's p99 was 375 ms against 223 quiet. With the leader killed in the busy phase it was 1,924 ms, against 619 in that run's quiet phase. So the aim of three times is missed with a machine down.

**A limit that was too tight.** With a crowd set at eight matches a cell, the bad day did 512 a second with a merge p99 of 9.2 s. At 32, and with no other change, it did the 664 above. The storm's own figures were taken at eight.

## The last runs

Other machines of the same kind, with five more for clients. The loop took 0.6 to 1.7 s, and synced writes ran at 230 to 380 MB/s. The source is that of "Remove the relays to the leader", or a change of `recover` later.
Rows marked ‡ are earlier, with [relays](relays.md). No answer was wrong; scans compared 0.02 to 0.05% of the rows. A and B are two of the members, and B was the slower. *Lost* is the most cores that one machine lost to its host.

**800 million rows,** in the order of the runs. The peak is 15 s of 630 workers for 0.4.0, and 1,050 for 0.5.0.

| release | leader | lost | peak | offered | held |
| --- | --- | --- | --- | --- | --- |
| 0.5.0‡, two copies of the index | B | 0.8 | 1,104 (678, 1,590) | 1,300 | **overloaded:** 1,013 |
| 0.5.0‡ | A | 0.7 | 1,245 (597, 1,417) | | |
| 0.4.0 | A | 0.6 | 748 (569, 1,395) | 700 | 698 (493, 1,328) |
| 0.5.0‡ | A | 0.7 | 1,301 (597, 1,356) | 1,150 | 1,132 (650, 1,606) |
| 0.5.0 | B | 3.3 | 1,154 (658, 1,662) | 1,300 | **overloaded:** 1,116 |
| 0.4.0 | B | 2.5 | 614 (672, 1,879) | 750 | **overloaded:** 448 |
| 0.5.0 | A | 1.6 | | 1,100, twice | 1,099 (551, 1,398); 1,098 (580, 1,520) |

At 1,100 the p99s are twice those of the earlier runs, on machines where 0.4.0 was also a tenth slower. We cannot say how much of that is the code.

**10 million rows,** one run for each figure:

| work | 0.4.0 | 0.5.0 | target | met? |
| --- | --- | --- | --- | --- |
| 15 machines, and 3 others | 367 on 3 | 1,619 and 1,470; 450 | 4.5 times | No: 3.4 |
| Five, in five zones, in turn | 475, 449 | 671, 683 | 1.5 times | Nearly: 1.47 |
| Server CPU a cycle on 15, at the peak and at 33 a second, ms | | 35 and 133 | 20 and 50 | No |
| Packets and MB a cycle at 500 a second: 18 nodes on 9 machines; 60 on 15 | | 110 and 1.58; 135 and 1.58 | 70 and 1.6, level | The bytes only |
| MB written a cycle at 800 million rows | 2.5 to 3.0 | 1.4 to 1.5 | 1.6 | Yes. [Over 600 cycles](what-a-shard-costs.md), 1.34 and 1.53. |
| A lone cycle on three, median ms | | 92 back to back, earlier; 182 at 2 a second | 25 | No |
| Merge p99 at 33 a second on 15, ms | | 115; 65 earlier | 30 | No |
| The bad day on 15, offered 600 | | 550 (1,515, 3,878) | 60%, within both p99s | No |
| Writes of 100 rows on 15, offered 1,700 for ten minutes | | 1,702 (**10,278, 10,654**) | 5,000 | No |
| The slowest call at 900 a second, with no fault | | 1.2 s | 1 s | No |

The ten minutes began at 1 million rows. The backlog stayed level, and the largest node ended with 3.4 GB. The merge calls' own p99 was 339 ms: the rest is cycles that clients began late, in mid-run, and we did not find why.

**The leader's machine in trouble,** at 900 a second. That is about 60% of the best peak here, and 75% of the worst.

| fault | cycles/s (p99s) | gap | slowest call | within 1 s and 2 s? |
| --- | --- | --- | --- | --- |
| Killed for 6 s, and started again | 894 (768, 1,702) | 0.18 s | 1.7 s | Yes |
| Paused for 6 s | 895 (715, 1,943) | 0.47 s | 2.2 s | The gap only |
| Cut off for 6 s; 800 a second, into 800 million rows | 817 (718, 2,416) | 0.27 s | 2.4 s | The gap only |
| Stopped for 45 ms in every 50, for 8 s | 907 (791, 2,620) | 0.59 s | **8.1 s** | The gap only |

After a kill or a pause, the slowest call was 7 s before [the quicker failover](no-stall.md). A slowed machine goes on answering pings, so we suppose that the calls which it holds wait out the fault.

## What explains the misses

| miss | limit | how near | tried |
| --- | --- | --- | --- |
| The headline, scaling out, and CPU | At 45 ms a cycle, and about 17 more for tunnels and the kernel, 85% of 120 cores allow 1,650. The leader's loop is full at about 0.7 of a core, which at 0.4 to 0.6 ms is 1,200 to 1,750. | 70 to 80% of the first, and at the second when B leads | [Fronts](what-a-cycle-executes.md), [the index](what-a-shard-costs.md), [the leader](relays.md), [beats](few-busy-fronts.md) |
| Five machines | Their disks: 1.5 MB a cycle at about 280 MB/s each allows 930. | 73% | [Three copies](three-copies.md) |
| Small writes | The leader, and then the queue and the collector, which are full near 5,000. | At the first: peaks of 1,900 to 2,600 | [Relays](relays.md) |
| Packets | Every write calls each shard of three copies, and more fronts share fewer sends. | | Held announcements, batched questions, two copies |
| A lone cycle, and p99 at 33 a second | Some 20 round trips in a row, at 2 to 3 ms each, and cold wake-ups. | The trips alone are half | [Guesses](a-leader-that-only-orders.md), [riding packs](riding-packs.md) |
| The bad day | A cycle costs 94 ms, and an overlapping merge goes to the queue three or four times. | 60% of what CPU allows | [Crowds](crowds.md) |

## What to try next

1. A front spends 16 to 20 ms where its floor is 3, mostly waiting for memory. Trimming calls gave a sixth. Taking a moment's requests through each stage as one list has still not been built.
2. Choose the leader by its machine's speed, or keep other work off it.
3. Leave a machine that is slow but alive: hedge the calls that it holds.
4. Settle an overlapping merge in one trip to the queue.

## The manual's summary

Every figure in this section is of 0.5.0 or earlier, and no cycle's answer was wrong. The machines are virtual, with eight cores and 32 GiB each, disks of about 300 MB/s, links of about 350 MB/s and a round trip of 1 to 3 ms. Their speed drifts by a third within an hour.
Fifteen machines had `--zones 3`, and smaller clusters a zone for each. All kept three whole copies, and no coded data. Three to five more machines run `hedgerow bench`. Some builds are from shortly before the release. The final scans compared 0.02 to 0.05% of the rows.

**Fifteen machines in three zones, 800 million samples:**

| options | runs | cycles/s | merge p99, ms | cycle p99, ms |
| --- | --- | --- | --- | --- |
| `--rate 1100 --seconds 30 --open-branches 4000` | 2 | 1,100 | 551–580 | 1,398–1,520 |
| `--saturate 1050 --seconds 15` | 3 | 1,154–1,301 | 597–658 | 1,356–1,662 |

Offered 1,300, it was overloaded. A cycle takes about 50 ms of server CPU, moves 1.7 MB and writes 1.4. Near the top rate, single merges take up to 2.5 s.

**With 10 million samples,** in runs of 10 to 22 s:

| machines | options | runs | cycles/s | merge p99, ms |
| --- | --- | --- | --- | --- |
| 15 | `--saturate 1050` | 2 | 1,470–1,619 | 490–596 |
| 15 | `--rate 600 --mix bad-day` | 1 | 550 | 1,515 |
| 15 | `--rate 33` | 1 | 33 | 115 |
| 15 | `--rate 900`, the leader killed, paused or slowed tenfold | 3 | 894–907 | 715–791 |
| 5 | `--saturate 342` | 2 | 671–683 | 251–307 |
| 3 | `--saturate 198` | 1 | 450 | 250 |

The leader's fault stopped merges for 0.2 to 0.6 s. The slowest call took about 2 s, or 8 when it was slowed. A lone cycle on three machines takes 90 to 180 ms.
Fifteen held 1,700 writes of 100 rows a second for ten minutes. Their merge p99 was 0.3 s, or 10 with the clients' late starts. They import clips of 128 KB at 1,010 MB/s (one run).

Under `--mix lab-day --rate 33` on five machines, a clean cycle's p99 is 0.5 s, against 0.2 alone. With the leader dead it is 0.5 to 1.2 s.

**How many machines.** Three carry 2,000 merges a minute 13 times over, so disk and memory set the number:
the copies of the data, and the index's memory. 800 million samples have been run only on 15.
