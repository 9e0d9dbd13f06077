# Where the time goes

**The question for separate machines.** On 13 servers with 800 million rows and 4,000 workers, what stops the rate: processors, links, disks, one serial loop, or waiting?
One machine cannot say. Its 13 nodes share 32 cores and one disk, and have no links and no round trip. Five client machines are the fewest that can fill the servers' links.
The same run is repeated after each large change, in turn with 0.8.0.

**Method.** Eighteen virtual machines of eight cores and 32 GiB, with a round trip of 3 ms, and the servers as `cluster init` leaves them, with TLS. `benchmarks/time_spent.py` sampled each machine every second.
Their traffic goes through tunnels that use their own cores. Machines differ by two times from one set to the next, so only runs in turn compare. Every figure is one run, and no answer was wrong.

## Before the work on rounds (`c6769c18`)

These were slow machines: 0.8.0 took 80 ms a cycle on them, and 38 on an earlier set.

**The limits, measured.** With every server sending to every other, the 13 links received 3.74 GB/s (181 to 405 MB/s each), and that alone took 38% of the cores. Disks wrote 1 GB/s or more.
A cycle needs at least 1,193 kB on the wire: 413 of upload, 572 of fragments, 192 of claims and 16 of records. So the links end at **3,140 cycles a second.** Disks (740 kB) and the bytes' own CPU (8 ms here) would allow over twice that.

| phase | took | the limit | half of the clients done | 90%, and the last of five | typical request; slowest 1%, ms |
| --- | --- | --- | --- | --- | --- |
| Load 800 million rows, 40 imports at a time | 113 s | 49 s: its 185 GB over the links | 105 s | 113 s | |
| 20,800 cycles, 800 workers back to back | 30 s: 693 a second | 6.6 s | All stop by the clock | | Branch 116; 394. Write 508; 1,116. Merge 297; 962. Delete 115; 378. Cycle 1,090; 2,381 |
| 333 cycles a second, 4,000 open branches | Kept up | | All stop by the clock | | Branch 45; 203. Write 178; 592. Merge 74; 441. Delete 42; 173. Cycle 371; 1,037 |

With 520 workers it made 586 a second at 80 ms, and 0.8.0 then made 627 at 80 ms. So nothing had been gained yet.

| servers' time, % | computing | in the kernel | taken by the host | waiting for a disk | idle | links in use | disks busy |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The load | 17 | 28 | 9 | 2 | 44 | 50 | 26 |
| 693 cycles a second | 37 | 29 | 9 | 2 | 24 | 32 | 39 |

| at 693 a second | cores, of 104 | busy processes | busiest loop: computing, queued for a core, asleep, % |
| --- | --- | --- | --- |
| Fronts | 19.0 | 39 | 56, 21, 23 |
| `blobs` | 14.6 | 26 | 39, 28, 33 |
| Index | 11.2 | 12 | 60, 19, 21 |
| Keepers | 4.0 | 12 | 30, 20, 50 |
| Journal | 3.3 | 13 | 57, 25, 18 (the leader) |
| `home` | 0.5 | 1 | 24, 14, 62 |
| The machines' tunnels, and kernel threads | 17 | | |

**The machines are busy, so each must get less to do.** Links are a third full. Every loop spends a fifth of its time queued for a core, which is why a branch, one trip to the leader, takes 116 ms.
The leader's and the index's loops would be full at 850 a second. A cycle makes 58 sends, and at 333 a second 92, so the cost of a cycle rises as the load falls.
By `py-spy`, `blobs` spend 13% reading the starts of records in their logs, and an index holder 29% in searches of its runs and 11% in inserts. Fronts have a flat profile, but for 9% in sending.

**Why the last were last.** The five clients had equal shares of the load, and were 87% idle: each of their processes has one import in flight, and waits for it. The last sent 127 MB/s and the first 171; we did not find why.
The host took up to 35% of a server's time, and every put goes to every server. The slowest merges overlap with others: their p99 is 4.5 s, against 0.67 for clean ones. The leader resigned once, with no fault, for losing 24% of its time.

## With rounds

**The questions.** What binds once messages go in rounds? And how long is the pause when all 13 lose power, and six come back empty, among them all holders of a share of the index? One machine has neither the links that refill them nor 13 cold disks.

This was `f2ba7f30`, on a new set of machines, with a round trip of 4 ms. The links received 4.77 GB/s (188 to 625 MB/s each), so they end at **4,000 cycles a second.**

| phase | took | the limit | half of the clients done | 90%, and the last of five | typical request; slowest 1%, ms |
| --- | --- | --- | --- | --- | --- |
| Load 800 million rows | 99 s; 0.8.0 88 | 39 s | 87 s | 99 s | |
| 30,700 cycles, 1,200 workers | 25 s: 1,230 a second | 7.7 s | All stop by the clock | | Branch 114; 290. Write 560; 1,015. Merge 139; 461. Delete 109; 317. Cycle 944; 1,677 |

| in turn | workers | cycles a second | p99 of merge; of cycle, ms | server CPU, ms | sends | kB on the wire |
| --- | --- | --- | --- | --- | --- | --- |
| `f2ba7f30` | 1,200 | 1,230 | 461; 1,677 | 35.6 | 17.7 | 1,676 |
| `f2ba7f30` | 1,600 | 1,387 | 564; 1,890 | 34.6 | 18.0 | 1,646 |
| 0.8.0 | 640 | 811 | 758; 1,535 | 61.3 | 53.8 | 1,650 |

At 1,230 a second the servers spent 29% computing, 28 in the kernel, 3 taken by the host, 1 waiting for disks and 38 idle. Links were 43% full, and disks 21% busy.

| at 1,230 a second | cores, of 104 | busy processes | busiest loop: computing, queued for a core, asleep, % |
| --- | --- | --- | --- |
| Fronts | 16.1 | 30 | 60, 7, 33 |
| `blobs` | 11.4 | 26 | 26, 18, 56 |
| Index | 10.9 | 12 | 54, 19, 27 |
| Keepers | 2.7 | 11 | 22, 10, 68 |
| Journal | 1.8 | 12 | 47, 16, 37 (the leader) |
| The machines' tunnels, and kernel threads | 17 | | |

Half of the work is now the kernel's, and messages are a third of what they were, but bytes are as many. Workers mostly wait for rounds: a write takes 560 ms beside idle cores.
An index holder spends 48% searching its runs, which small stores do not show. The clients that ended the load last took 18% longer than the first; the load did not gain.

**All were killed, and six came back empty,** with cold caches, 1.1 billion rows and no load. The six were all holders of two of the index's four shares, and the leader. Unsynced writes were not dropped.
A resubmission was answered 9 s after the start, a scan after 11 and a new branch after 13. **A look-up took 43 s, and a cycle 45,** while the six copied their runs. Every answer was right; `check` was not run.
Repair then made only 17 MB/s on each empty machine, and `status` said for 80 s that too many nodes had failed, though all calls were served after 45.

## With rounds, the C codec and the shared refill (`d80ceb94`)

Other machines again, with a round trip of 3 ms. The links received 4.38 GB/s (229 to 528 MB/s each), so they end at **3,670 cycles a second.**

| phase | took | the limit | half of the clients done | 90%, and the last of five | typical request; slowest 1%, ms |
| --- | --- | --- | --- | --- | --- |
| Load 800 million rows | 101 s; 0.8.0 108 | 42 s | 92 s | 100 s | |
| 31,300 cycles, 1,700 workers | 25 s: 1,253 a second | 8.5 s | All stop by the clock | | Branch 153; 437. Write 773; 1,522. Merge 183; 706. Delete 146; 506. Cycle 1,288; 2,657 |

| in turn | workers | cycles a second | p99 of merge; of cycle, ms | server CPU, ms | sends | kB on the wire |
| --- | --- | --- | --- | --- | --- | --- |
| `d80ceb94` | 1,700 | 1,253 | 706; 2,657, which is too slow to count | 41.4 | 19.7 | 1,731 |
| `d80ceb94` | 1,150 | **1,243** | 440; 1,551 | 36.4 | 18.3 | 1,618 |
| 0.8.0 | 640 | 652 | 1,309; 2,161, also too slow | 75.0 | 63.9 | 1,615 |

So it is 1.9 times 0.8.0 here, and was 1.7 on the machines before. It takes **three times the limit.** Neither release's number of workers was searched for.

At 1,253 a second the servers spent 34% computing, 31 in the kernel, 3 taken by the host, 1 waiting for disks and 30 idle. Links were 48% full, and disks 24% busy.
Fronts took 20.1 cores, `blobs` 12.7, the index 12.4, keepers 2.9, the journal 2.0, and tunnels and kernel threads 18. The slowest merges overlap with others: 4.4 s at the p99, and one took 12.

**What stands in the way.**

- More workers add only waiting, though 30% of the cores are idle. The busiest machine was 19% idle, its `blobs` loops were queued for a core as long as they ran, and every round of puts goes to it. That it sets the pace is inferred.
- `blobs` take 9 to 10 ms here, and 3 to 4 on one machine in memory. Real disks, packets and TLS are the difference, and the last changes to holders show no gain here.
- The index takes 10 ms, half of it in searches at this size. Its busiest loop and the leader's are 70% full, so they would end near 1,800 a second.
- A cycle still moves 1,620 kB, where 1,193 would do. With full links the tunnels alone take 30% of the cores.

**The same loss of six machines,** with 1.1 billion rows: a resubmission after 7 s, a branch after 10, a scan after 11, **a look-up after 44 and a cycle after 48.** So reading a run's object whole gained nothing.
Each empty machine now refilled at about 100 MB/s. Every answer was right; `check` was not run, and neither was a load.

## Profiles on separate machines (`ee78741f`)

**The questions.** Which functions, the kernel's included, make holders three times dearer on separate machines than in memory? And what do the new holders of the index wait for in their 44 s? Neither shows on one machine, which has no links and one disk.

With 1,200 workers it made 712 a second at 53 ms, but under profilers, and the host took up to half of some machines. No answer was wrong.

| by `perf`, % of the role | Python | kernel | TLS | own C | the largest single costs |
| --- | --- | --- | --- | --- | --- |
| Fronts, 22 ms | 38 | 25 | 17 | 2 | Handshakes, of writers that were passed from front to front |
| `blobs`, 12.5 ms | 31 | 53 | 5 | | Buffered writes into fresh pages 20, syncs 7, waking threads 5 |
| Index, 11 ms | 17 | 15 | 2 | 56 | The guide 14, tags 7.5, inserts 5 |
| Keepers, 3.7 ms | 27 | 38 | 6 | | Zeroing fresh pages 14 |

With six machines emptied at 980 million rows, a look-up took 40 s and a cycle 43.

## With fewer handshakes, one filter, and tags fetched first (`516f29b1`)

**The questions.** Do the gains for handshakes, fresh pages and searches show where they were found, beside 0.8.0? And does a lost share now answer within 15 s at a billion rows?

The round trip was 2 ms. The links were not measured on this set; the last three sets ended at 3,140 to 4,000 cycles a second.

| phase | took | the limit, at 3,670 | typical request; slowest 1%, ms |
| --- | --- | --- | --- |
| Load 800 million rows | 107 s; 0.8.0 107 | 42 s | The five clients ended after 95 to 106 s |
| 25,000 cycles, 2,400 workers | 16 s: 1,563 a second | 6.8 s | Branch 182; 476. Write 854; 1,529. Merge 238; 805. Delete 174; 459. Cycle 1,496; 2,588 |

| in turn, 16 s each | workers | cycles a second | p99 of merge; of cycle, ms | server CPU, ms | sends | kB on the wire |
| --- | --- | --- | --- | --- | --- | --- |
| `516f29b1` | 1,500 | 1,286 | 590; 2,068, just too slow | 28.4 | 16.0 | 1,697 |
| `516f29b1` | 2,400 | 1,563 | 805; 2,588, too slow | 27.0 | 13.7 | 1,627 |
| 0.8.0, with its own driver | 700 | 546 | 1,657; 3,504, too slow | 78.0 | 77.7 | 1,742 |

At 1,563 a second the servers spent 31% computing, 23 in the kernel, 12 taken by the host, 2 waiting for disks and 31 idle. Fronts took 10.7 ms a cycle, the index 7.3, `blobs` 6.1 and keepers 1.4.
**Now waiting binds, and not the processors.** A branch seeks its op id in the archive and then commits, which is two rounds. A write has five. Each round is lengthened by the slowest machine, and the host took over a fifth of four of them.
The leader's loop computed 55% of the time, and was queued for a core 27%: its machine also held two shares and the busiest front. The slowest merge took 3.8 s, where it had taken 32.

**The same loss of six machines,** with 1.05 billion rows: a resubmission after 7.2 s, a branch after 8.6, a scan after 10.3, **a look-up after 14.0 and a cycle after 16.3.** There was no load and no `check`, and unsynced writes were not dropped.

## Shorter rounds

**The question.** With cores to spare and workers waiting, do shorter rounds of puts, of the index or of the leader give more cycles within the limits on the p99? One machine cannot say, since there the cores bind first.

A first attempt gave nothing: the script that restarted the nodes by the clock hung, and the machines were given back before their logs were fetched.
The second used `86013a9f` on slower machines, with 100 million rows and 1,700 workers for 12 s, in this order. No answer was wrong.

| setting | cycles a second | cycle's p99, s | server CPU, ms | median branch; write, ms |
| --- | --- | --- | --- | --- |
| As it is, just after a restart | 1,090 | 4.2 | 39.5 | 164; 861 |
| Puts 8 ms a holder for 20, [the index's beats halved](../experiments/shorter_beat.patch), the leader's 15 ms for 30 | 1,112 | 2.7 | 36.1 | 194; 689 |
| As it is | 1,357 | 2.7 | 32.1 | 141; 687 |
| Only the shorter puts and index | 1,375 | 2.9 | 33.8 | 148; 640 |
| That, with **the leader's machine left out of the clients' URL** | **1,505; 1,413** | 1.8; 2.8 | 32.2; 33.1 | 146; 593 and 138; 650 |
| That, with all 13 in it, in turn with the row above | 1,249; 1,206 | 2.5; 3.1 | 35.6; 36.6 | 168; 659 and 166; 707 |
| That, with two of the leader's eight cores kept for the journal and `home` | 1,178; 1,237 | 2.5; 3.3 | 37.1; 36.8 | 167; 866 and 152; 706 |

**Shorter rounds gain nothing that shows,** and a shorter beat at the leader made a branch slower. So the settings stay.
**Keeping writers off the leader's machine gained 17 and 20%,** where keeping cores free there gained nothing. Only one machine led in these runs, so it may also have been a weak one.
The node now [says that it is busy, and clients choose](sparing-the-leader.md).

## A loss of power under load

**The question.** When all 13 machines lose their unsynced writes under load, and six come back empty, is every answer right, and is `check` clean after the refill? One machine has no 13 disks and links to refill.

This was `86013a9f`, with 290 million rows and 100 cycles a second from the real client. All lost power 12 s into the load, and the six were all holders of two shares.

| after the start | resubmission | branch | scan | look-up | cycle | all whole |
| --- | --- | --- | --- | --- | --- | --- |
| Seconds | 7.4 | 9.4 | 14.8 | **27** | **54** | Under 92 |

All 7,322 cycles were answered and none wrongly, and `check` found nothing missing, damaged or short of copies. It counted 24 orphans, with no `gc` since the crash.
**But the pause is over three times that of an idle store with a billion rows.** One holder took 44 s to copy 1 GB, though it had its tags after 5. The load's own answers stopped for 33 s, and its slowest write took 61.

## The release on 13 machines (`97f161de`)

Each run had a new cluster and its own load of 800 million rows, and each release its own driver. They ran in turn, for 16 s, with a round trip of 2 ms. All of these are within the limits on the p99, and no answer was wrong.

| in turn | load, s | workers | cycles a second | p99 of merge; of cycle, ms | server CPU, ms | sends | kB on the wire |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.9.0 | 133 | 900 | 869 | 510; 1,989 | 33.1 | 19.7 | 1,699 |
| 0.8.0 | 121 | 400 | 482 | 818; 1,904 | 77.3 | 70.4 | 1,783 |
| 0.9.0 | 128 | 1,000 | 979 | 486; 1,913 | 32.1 | 18.2 | 1,702 |
| 0.8.0 | 130 | 420 | 633 | 592; 1,442 | 69.5 | 65.4 | 1,783 |
| 0.9.0 | 117 | 1,100 | 1,054 | 520; 1,781 | 32.1 | 16.9 | 1,691 |
| 0.8.0 | 125 | 520 | 584 | 781; 1,802 | 73.6 | 67.2 | 1,737 |

**The pairs give 1.80, 1.55 and 1.81 times the rate, so the floor of 2 is missed,** for 2.2 to 2.3 times less CPU. The earlier 2.4 compared two overloaded runs.
Before the first row, on the same cluster, 1,500 workers made 958 a second and 2,000 made 932, with a cycle's p99 of 2.9 and 4.2 s. The lab's run and a loss of power both came between the third row and the fourth.

In the third row, a branch took 118 ms and 334 at the p99, a write 566 and 1,129, a merge 147 and 486, and a delete 116 and 308.
The servers spent 23% computing, 18 in the kernel, 14 taken by the host, 2 waiting for disks and **44 idle.** Each received 128 MB/s, under half of what earlier sets' links took, and disks were 23% busy.
Fronts took 11.3 cores, `blobs` 7.9, the index 7.8, keepers 2.0 and the journal 1.5. The busiest loop, a front's, computed 63% of the time, and the leader's 56.

**The slowest machine probably sets the pace.** The host took 53, 38 and 26% of three servers, and the first was only 12% idle. A large put waits for all of its owners, who are nearly all the machines. So less CPU on the other ten buys no rate.
An hour earlier, quicker machines made 1,551 to 1,633 a second within the limits, at 19 to 24 ms, with 100 million rows and no run of 0.8.0 beside them. What is left to try is a put that goes on without its slowest owners.

## On one machine

`hedgerow bench --lean --nodes 13 --cores 2 --processes 6 --seconds 12`, in memory, on 32 quiet cores, in turn with 0.8.0.

| commit | workers | cycles a second | server CPU, ms | 0.8.0 beside it, with 640 workers |
| --- | --- | --- | --- | --- |
| `a1c16ef5`: the beat, the index by rounds, pages as sent, stored runs | 640 | 871, 829, 900 | 29.0, 29.0, 26.6 | 581, 586, 581 at 43.9, 43.1, 40.2 |
| `5f3afd72`: and puts in rounds, the plain path, fuller fronts | 1,200 | 1,013, 1,095, 1,264 | 23.4, 20.6, 18.2 | 557, 627, 681 at 44.0, 37.0, 36.0 |

The middle run of the last row has fronts at 8.6 ms, the index at 5.9, `blobs` at 3.0, keepers at 1.7 and the rest at 1.5.

`d80ceb94` in turn with 0.8.0, on such a machine, in runs of 4 to 10 s:

| `hedgerow bench` | cycles a second | server CPU, ms | 0.8.0 |
| --- | --- | --- | --- |
| `--lean --nodes 5 --cores 4 --saturate 800`; 400 for 0.8.0 | 1,132, 1,330, 1,311 | 19.4, 16.6, 16.5 | 421, 449, 449 at 40.5, 34.1, 34.6 |
| With `--batch-rows 100 --saturate 2000`; 1,000 for 0.8.0 | 3,529, 3,464, 3,868 | 4.3, 4.2, 4.3 | 272, 283, 286 at 45.6, 47.5, 43.2 |
| A lone client of three nodes | 46, 45, 43 | 29, 30, 32 | 41, 48, 39 at 39, 29, 37 |
| A folder, eight workers | 105, 118, 103 | | 85, 92, 83 |

**The first two rows flatter the new code.** 0.8.0 was past its p99 limits in both, and we did not find why it fell so far in the second. With 256 and 768 workers it has taken 24 to 31 ms, and 9.3 to 10.5.
Against those, the gains are about 1.6 and 2.3 times.

## The release on one machine (`9e5f20df`)

**Method.** `hedgerow bench --lean --processes 6 --seconds 20 --check-fraction 0.05`, from a million rows, in memory, on 32 quiet EPYC cores, three times in turn with 0.8.0.
Each release ran under its own driver, since the new one cannot write to old nodes. The numbers of workers come from earlier runs, and were not searched for. No answer was wrong.
A † marks a run past the limits: 1 s for the merge's p99, and 2 for the cycle's.

| options | release, workers | cycles a second | server CPU, ms | p99 of merge; of cycle, ms | sends | kB on the wire |
| --- | --- | --- | --- | --- | --- | --- |
| `--nodes 13 --cores 2` | New, 1,200 | 1,146, 1,328, 1,351 | 20.5, 16.7, 16.5 | 420–534; 1,342–1,682 | 10–11 | 1,589–1,610 |
| | 0.8.0, 640 | 604†, 715, 805 | 46.7†, 38.2, 33.7 | 690–1,125; 1,367–2,016 | 39–46 | 1,558–1,629 |
| `--nodes 5 --cores 4` | New, 800 | 1,256, 1,369, 1,403 | 15.9, 14.8, 14.6 | 282–337; 927–1,070 | 7–8 | 1,414–1,426 |
| | 0.8.0, 256 | 443†, 389†, 547 | 32.4†, 35.5†, 29.0 | 773–1,469; 1,653–3,512 | 26–30 | 1,417–1,462 |
| With `--batch-rows 100` | New, 2,000 | 3,482, 3,794, 3,608 | 4.1, 3.8, 3.9 | 306–326; 855–926 | 1.9 | 58–59 |
| | 0.8.0, 768 | 373†, 460†, 752† | 35.0†, 29.7†, 19.6† | 3,187–8,298; 5,155–8,790 | 15–27 | 66–87 |

| times less CPU | each pair | floor | aim |
| --- | --- | --- | --- |
| 13 nodes | 2.28†, 2.28, 2.04 | 2.2: **met by the medians (2.28), and missed by one pair** | 3: missed |
| Five nodes | 2.04†, 2.41†, 1.98 | 2: **not shown.** The medians give 2.2, but the only fair pair falls just short. | 2.5: missed |
| 100 rows | 8.5†, 7.9†, 5.0† | 2.5: **not shown,** since 0.8.0 was overloaded. Its earlier 9.3 to 10.5 ms would give 2.4 to 2.7. | 4: not shown |

On five nodes, 0.8.0 went without an answer for up to 5.1 s, and the new code for 0.1 at most. On 13, the new code's middle run has fronts at 7.3 ms, the index at 4.5, `blobs` at 2.2 and keepers at 1.5. Bytes did not fall.

**Nothing else that we timed got slower.** These are of `067feaf9`, through the real client, in the same way, for 6 to 10 s. No answer was wrong, and the lab's day was not run.

| `hedgerow bench` | release | cycles a second | cycle's p99, ms | server CPU, ms | client's |
| --- | --- | --- | --- | --- | --- |
| `--nodes 3 --saturate 1 --processes 1` | New | 48, 52, 51 | 59, 49, 44 | 28, 26, 26 | 2.2–2.4 |
| | 0.8.0 | 37, 44, 42 | 51, 51, 61 | 41, 40, 40 | 2.5–2.9 |
| `--saturate 8`, in a folder | New | 108, 117, 112 | 129, 105, 116 | | 32–35 |
| | 0.8.0 | 80, 89, 84 | 154, 154, 201 | | 42–47 |
| `--nodes 3 --mix bad-day --saturate 96 --processes 12` | New | 459, 488, 494 | 771, 731, 711 | 27, 29, 27 | 3.8–3.9 |
| | 0.8.0 | 335, 457, 427 | 1,202, 998, 1,431 | 62, 47, 50 | 4.3–6.1 |

The host delayed 0.8.0's first run of each the most.
