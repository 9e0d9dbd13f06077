# 0.5.0 against 0.4.0, on separate machines

The aim was 2.5 times 0.4.0's rate on 15 machines. **The peak is 1.6 to 2.1 times at 800 million rows, and 1.2 to 1.5 at 10 million. The rate that held twice within both p99s is 1,100, against 750.**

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

## Every run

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

## What to try next

1. The fronts: a flat profile, a quarter of it in sockets and TLS. Handling a moment's requests as one list was not built.
2. The index at 800 million rows: 16 ms a cycle, against 10 at 10 million.
3. The leader: five calls a cycle, each from one of some 60 fronts. Beats did not make them share packets.
4. Overlapping merges, whose p99 is 3 to 9 s near the top rate, and the slowest calls after a failover.
