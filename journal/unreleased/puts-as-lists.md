# Puts go in lists, and busy holders space them

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

**Problem.** On 13 machines a put calls up to twelve holders. Holders took 7.7 ms of a cycle on one machine and 12.5 on separate ones, and each fragment had its own call, future and task.

## What a cycle puts

Counted on 13 local nodes, with writes of 10,000 rows.

| object | a cycle | kB each | calls each |
| --- | --- | --- | --- |
| a segment | 1 | 95 or 570 | 9 or 12 |
| packs, nearly all when they stop [riding](../riding-packs.md) | 1.2 | 1 | 7 |
| a bundle | 0.01 | 1,600 | 12 |

That is 0.73 MB on the disks, and 0.04 for bundles. At high rates the benchmark reports 1.0 MB. We take the rest for the index's files, which we did not count apart.

## The limit

One call with three fragments of 50 kB costs a holder that has been asleep about 1,000 µs on our busy machine. Replacing its parts one by one gave:

| part | µs |
| --- | --- |
| waking, reading the socket and answering | 220 |
| a task | 40 |
| checks, framing, the log's lock, the fence and the keeper's note | 310 |
| the synced append, with its thread | 430 |

The first row halves when the process never sleeps, and so does the writer's whole cost. **So the cost is in calls, and two thirds of it is not our Python.** Only longer lists help much.

## The design

A put that comes while a list is under way joins the next. A list makes one call to each holder, which makes one write. Each put still has its own small state machine (`tries.py`), and so its own coverage, spares and error.
It gets a timer only if it outlasts its list's 20 ms. Audio and large objects go by themselves.

That alone gives lists of one or two, since a put takes a few milliseconds. So each answer says how often its holder is called. From 100 calls a second, writers start to space their lists, by up to 3 ms for each machine and 40 in all.
A process whose puts do not overlap never waits.

## Measured

Only these changes, in turn with the code before, on a 32-core machine whose host was contended. Medians of three runs, with the worst in brackets. Trust only large ratios.

| `benchmarks/puts.py`, µs a put | writer before | now | holders before | now |
| --- | --- | --- | --- | --- |
| 13 nodes, segments, alone | 3,666 | 2,928 (6,427) | 11,335 | 9,386 (14,610) |
| four at once | 2,476 | 1,528 (2,438) | 4,962 | 3,670 (5,750) |
| ten at once | 1,990 | 1,131 (1,552) | 3,360 | 2,034 (2,788) |
| 32 of 4 kB | 809 | 250 (331) | 1,032 | 536 (780) |
| 3 nodes, segments, alone | 1,534 | 1,855 (2,817) | 2,197 | 2,332 (4,124) |
| four at once | 1,087 | 1,110 (1,336) | 1,566 | 1,338 (1,686) |
| 32 of 4 kB | 257 | 133 (172) | 226 | 118 (166) |
| 13 writers of 120 puts a second, 200 kB, TLS, not spaced | 4,193 | 2,829 (2,988) | 4,739 | 3,617 (3,783) |
| the same, spaced | | 2,634 (2,653) | | 2,637 (2,689) |

- The lone put on three nodes looks worse. Four more pairs of runs did not repeat that: 1,375 µs before, and 1,230 now.
- **Spacing costs delay.** The median put took 13 to 45 ms without it, and 37 to 96 with it. That is more than the spacing explains, probably since the disk was still discarding the last test's files. On nine nodes elsewhere it was 19, against 12 before lists.
- In `hedgerow bench` on 13 nodes, holders took 8.7 to 20.9 ms a cycle before, and 6.0 to 10.2 now. Round trips fell from 36 to 22. Spacing made no difference that showed, since each of 26 fronts had only 20 cycles a second.

**The aims of 1.5 ms in holders on 13 nodes, and 0.75 on three, are missed.** The first needs lists of over ten. On three, bytes dominate: two copies are received, hashed and cached.

Three smaller changes:

| change | gain alone |
| --- | --- |
| A name is the first that passes, by a ranking of slots that lasts 50 ms. It was the best of up to 104. | It was a quarter of the writer's Python. It is in the table, and was not timed apart. |
| A call's parts leave in one write | 11.5 to 7.9 sends a put, in lists of three. It is in the table. |
| A log's headers are walked in C. Keepers, holders and fronts each walk every record. | 4.2 to 0.24 µs for a record of 1 kB, and 6.4 to 3.2 for one of 95. Both walks agreed on 4,000 damaged logs. |

## Early spares

A put turns to a spare after 0.1 s, within a budget. That was 3% of the bytes, so after a stall tiny puts went to every spare, and a sixth of large ones could have one.
But to drop a spare's fragment, a keeper asks every machine, reads the object and has all owners read theirs back, whatever its size. That made three calls a cycle.
The budget is now 3% of the puts, and none is sent if most of a put's holders are slow. After 0.5 s spares are sent regardless, as before.
A burst of 16 was too few: with three of nine simulated machines paused, 40 of 450 tiny puts waited 0.5 s. With 128, two do, where none did before.

## Tried, and left

| option | result |
| --- | --- |
| A holder rests for 4 ms after a shared write | On five nodes with 150 puts a second each, holders took 1,090 µs for 1,430, and a put 18 ms for 6. The chosen rule gave 1,110 and 15 ms, and does nothing while holders are seldom called. |
| A writer rests for twice as long as its list took | 1,340 µs and 12 ms. With both rests, 1,020 and 21. |
| Appending on the event loop | A tenth less in holders, but a hung disk would silence the process. |
| `SCHED_BATCH` for the appending thread | Nothing. |
| Dropping audio from the page cache after its sync | 3% more CPU, and large folios kept half of it. |
| Coding a list as one stripe, or giving it one row | Reasoned only. Twelve of thirteen are called either way, and a stripe needs a table of locations. |
| A native thread for each writer's connection | Not built. By the first table it could more than halve a call, but needs TLS outside Python, and the simulator would not run it. It is what to try next. |

**Wrong guesses.** That work for each fragment was the cost: without it, a lone put gained a fifth at most. And that a put which is waiting when a list ends shows company: a lone writer's next put is there by then too. The simulator caught that.

## The bundler

It is about half of a keeper's 0.7 ms a cycle on three nodes, with no part over 0.12. On 13 it takes about 1.1, since its reads cross the network. It now reads up to 128 segments in two steps, each with one call to a holder.
On seven busy nodes, with scattered writes only, one run each: keepers and holders fell from 7.6 to 6.9 ms a cycle, which is within the noise, and round trips from 15.2 to 14.2.

## Audio

**The aim of 14 s of CPU a GB on 15 nodes is missed:** three imports took 17.6 to 20.0, on five cores of a very busy machine. Fronts and holders take 5 each, of which the puts themselves are about 4 together.
The journal takes 4 to 5, and the index 2 to 3, though no audio reaches them: each part is a batch for every member. And 15 idle nodes use 0.66 cores, which at one client's 160 MB/s is 4 of the total.
