# Coded objects on separate machines

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

## The questions

On one machine, 13 nodes with coded objects carry only a fifth more cycles than 0.6.0 ([the figures](../what-coding-and-age-left.md)). There the nodes share one disk and 32 cores, and a packet is nearly free. So that run cannot say:

1. **What limits 13 machines now:** their disks, their links, CPU spent on packets, or one serial loop? A put writes a third of the bytes, but calls twelve machines for seven. The answer decides whether puts need fewer calls or fewer bytes, and whether writers should be gathered on fewer machines at all.
2. **Does audio go three times as fast?** One machine has no links to fill.
3. **Does an acknowledged fragment outlast a loss of power?** Killing a process keeps what it has not synced.

The targets are stated for 13 servers and three clients of eight cores, and a smaller cluster has other codes. So that is the smallest that answers.

## The answers

Sixteen virtual machines with TLS and a round trip of 2 ms. Their traffic goes through tunnels, which take about a core of each. A fixed Python loop took 0.57 to 1.36 s on them.
The code was `90759417`, before requests became lists. Each figure is one run of 12 s from 10 million rows, with 510 workers. No answer was wrong.

| | 0.6.0 | coded |
| --- | --- | --- |
| Cycles a second, with the client and with lean workers | 703, 784 | 1,003, 892 |
| Server CPU a cycle, ms | 55, 54 | 43, 46 |
| Of which fronts, holders, index, keepers, followers | 19, 16, 11, 3, 4 | 16, 12, 8, 4, 2 |
| MB written, and on the wire | 3.3, 3.4 | 1.1, 1.6 |
| Packets a cycle | 164 | 111 |
| Audio, MB/s | 560 | 820 |

1. **CPU on the slowest machine.** At 1,070 a second, machines had 1.4 to 3.4 idle cores, while their hosts took up to 2.5. Disks were a third busy, and links carried 85 to 165 MB/s of their 295.
   So a put needs fewer calls first. At 2,000 a second the links will be four fifths full, so **writers must stay spread over the machines,** and be gathered only within each. Three clients' links allow 2,200 a second.
2. **Audio fills the clients' links:** 820 MB/s of 885. We expected 0.6.0 at 330, but these disks were faster than the last ones, so the ratio is only 1.5.
3. **Yes.** At 60 cycles a second, all 13 lost power at once, and six came back with empty disks. Every cell of 2.6 million rows was right, and `check` was clean. Work stopped for 20 s, mostly while the index read claims, at 5 s for 512 segments.

We had not guessed these:

- The leader sends 4 kB a cycle to each follower. That is 100 MB/s at 2,000 a second, a third of its link.
- Leaders resigned three times in five minutes, on machines that were only busy.
- Two orders to drop fragments shared one draft file, and one of them failed.

## The questions about lists

With lists, a cycle's cost depends on how many requests share each call, and a call's cost on the network. On one machine, fuller fronts gained a sixth, and the spacing of puts nothing that we could measure, for twice the wait.
Where packets are dear, does each pay? And is one holder's process on a machine better than two?

Sixteen other machines, `642d343a`, 840 workers, one run each on a new store, in this order. The client's own CPU shows how the machines drifted.

| | cycles a second | server CPU, ms | packets | client's CPU, ms |
| --- | --- | --- | --- | --- |
| Default | 1,186 | 40 | 100 | 4.4 |
| Fronts filled to 1.0 of a core, not 0.6 | 1,166 | 38 | 94 | 4.8 |
| That, with no spacing of puts | 969 | 42 | 103 | 5.1 |
| Filled to 1.5, and one holder's process | 864 | 42 | 107 | 7.9 |
| 0.6.0, with 510 workers | 562 | 71 | 172 | 5.8 |
| Default | 1,200 | 39 | 100 | 5.4 |

So lists give 2.1 times 0.6.0. Spacing seems to pay, and fuller fronts do not. No single cost stands out: fronts take 15 ms, the index 10 and holders 8, while a branch alone waits 50 ms in queues.
That leaves one question. Would much longer waits, for puts, the index and the leader, buy rate? The drift is as large as the gains, so the rule must change every few seconds within one run.

## Longer waits, and what the rate is bound by

Sixteen more machines, `29aa545c` with `experiments/longer_beats.patch`, 1,260 workers for 66 s, during which the trunk grew from 10 to 480 million rows. Each rule had four turns of 4 s.

| each rule adds to the last | cycles a second | ms of CPU in fronts and holders |
| --- | --- | --- |
| Default | 1,417, 1,398, 1,431, 1,434 | 19.6 |
| Puts 120 ms apart, not 40 | 1,447, 1,380, 1,571, 1,515 | 17.3 |
| The index is asked every 50 ms | 1,411, 1,435, 1,515, 1,489 | 16.8 |
| The leader is called every 25 ms | 1,290, 1,349, 1,494, 1,386 | 17.0 |

The whole run made 1,444 a second, with a merge p99 of 0.7 s and a cycle p99 of 1.5 s. **These machines have no figure for 0.6.0,** since we forgot to copy it to them. They were quicker than the last ones.

**Wrong guess.** We expected a sixth from fewer calls, and got 4% at most, for 80 ms on every write. So the defaults stay. Every machine had two or three idle cores: the workers were waiting, and not the processors. We sampled one request in 23, with puts 120 ms apart:

| mean wait, ms | a new store, 1,575 a second | later, with the leader relieved and 1,890 workers, 1,451 a second |
| --- | --- | --- |
| A commit | 37 | 25 |
| The queue | 127 | 155 |
| A put | 105 | 146 |
| The slowest answer of the index | 115 | 220 |

- **The leader's loop was full:** 0.64 of a core, and 0.30 waiting for one, beside three fronts and a bundler. With the other roles at a lower priority, it waited for 0.07. The rate did not rise, also with no writers on its machine, but the store had grown meanwhile. Neither is built.
- **The index then set the pace,** nearly always at the same two machines. Once the collector has archived any op id, all four calls of a cycle ask the index, in one batch with the writes' questions. So a delete took 150 ms, of which its commit was 25.
- **A busy trunk's pack is too large to ride,** so each batch of merges first waits for a coded put.

## The question about the index's lanes

Op ids and each share now have lanes of their own. In the simulator that halves the waits, for 55% more messages, and on one machine it lost. Which counts for more where packets are dear? And do puts in lists still outlast a loss of power?

Sixteen more machines, `8133c033`, 25 s each on a new store, in this order. No answer was wrong.

| | workers | cycles a second | merge and cycle p99, s | server CPU, ms |
| --- | --- | --- | --- | --- |
| Lanes | 1,260 | 1,615 | 0.7, 1.7 | 32 |
| No lanes | 1,260 | 1,434 | 0.7, 1.6 | 32 |
| 0.6.0 | 510 | 817 | 0.5, 1.1 | 55 |
| Lanes | 1,260 | 1,449 | 0.7, 1.5 | 34 |
| No lanes | 1,260 | 1,473 | 0.6, 1.5 | 32 |
| Lanes, on three machines, for 15 s | 300 | 619 | 0.3, 0.8 | 22 |
| Lanes, with the kernels' CUBIC in place of their default BBR | 1,260 | 1,686 | 0.6, 1.3 | 30 |

The lanes gain nothing beyond the noise, and lose nothing, so they stay for their shorter waits. **Thirteen machines carry 1.8 to 2.0 times 0.6.0, against an aim of four,** and 2.3 to 2.6 times three machines. 0.6.0 had room for more workers within its p99s, so even that ratio may be high.
Here four times would be 3,270 a second, which is more than three clients' links or the servers' own can carry: about 2,200 and 2,400.

At 1,600 writes of 1,000 rows a second, all 13 then lost power at once, and six came back with empty disks. Every cell of 31.6 million rows was right, and `check` found nothing missing or damaged.
A cycle waited up to 37 s, mostly for the index, whose newest files had not been synced.

## The questions about the lab's size, and about who waits for whom

1. **Does the rate hold with 800 million samples and 4,000 open branches?** They take over 100 GB, which our one machine has no room for, and have never been run on default settings. We ask now, while a fault can still be mended.
2. **Should fronts yield to the other roles?** Machines differ in speed by two times. A slow one's own fronts may fill it, and then its holder and its share of the index keep every other machine waiting. Nodes that share one machine's cores are never unequal in that way.
3. **Should a trunk's pack wait for its list?** It is spaced like any put, by up to 40 ms, which only happens at these rates.

The rules take turns of 4 s within one run.

Sixteen more machines, `b3d3fe8b`, one run each. No answer was wrong.

| | cycles a second | merge and cycle p99, s | server CPU, ms |
| --- | --- | --- | --- |
| 1,470 workers for 82 s, the rules in turn | 1,771 | 0.7, 1.4 | 29 |
| 0.6.0, 840 workers for 30 s | 920 | 0.7, 1.6 | 47 |
| 800 million samples, 4,000 open branches, 1,500 offered | 1,266, overloaded | 6.5, 8.7 | 44 |
| The same, 1,250 offered | All | 1.0, 1.8 | 37 |
| The bad day, 630 workers | 701 | 2.1, 4.0 | 64 |
| 1,200 offered, the leader's node slowed tenfold | 1,128 | 2.9, 3.8 | 38 |
| 1,200 offered; the leader resigned by itself, and was then killed | 1,171 | 3.1, 4.1 | 38 |

| rule | cycles a second in each turn |
| --- | --- |
| Default | 1,709, 1,823, 1,733, 1,766, 1,605 |
| Packs wait for no list | 1,720, 1,706, 1,766, 1,810 |
| Fronts and keepers yield | 1,828, 1,820, 1,731, 1,886, 1,746 |
| Both | 1,654, 1,777, 1,859, 1,861, 1,727 |

**Both guesses were wrong:** they gain 1% and 4%, which is within the turns' spread. Fronts that yield would also starve beside other programs. So they stay in `experiments/yielding_fronts.patch`.
The pace was set by the index, whose loops were 74 to 91% busy. The last run also showed that [merges starved beside a former leader](bugs/merges_starved_beside_a_former_leader.md).

## The last questions

1. **Does a move survive a loss of power?** Nine machines grow to 13 under load. In the middle of the move all lose power, and a largest minority of the nine come back empty. Then six of the 13 do. Only separate machines lose unsynced writes on their own disks.
2. **Do [look-ups at a second holder](look-ups-at-the-second-holder.md) raise the rate?** They cost CPU, and begin only at a rate that one machine barely reaches.
3. **What does the release carry,** in turn with 0.6.0, on 13 machines and on three?

The first **failed:** [the store did not come back](bugs/holders_stay_swamped_after_a_power_cut.md). We spent the machines' time on that, so the second cut, and the other two questions, were not tried.
