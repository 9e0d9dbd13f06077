# Puts go in rounds

**Problem.** Each put called up to twelve holders, with a future, a task and a synced append for each fragment. On 13 machines `blobs` took a quarter of a cycle's CPU.
[An earlier port](unreleased/puts-as-lists.md) sent lists, but spaced them by 40 ms at most. A front there had 18 to 50 puts a second, so its lists had one or two.

## The limit

A mean cycle of 10,000 rows sends 620 kB of fragments. By `perf` on 13 local holders with TLS, on a busy machine:

| work for those bytes, ms a cycle | holders | front |
| --- | --- | --- |
| TLS | 0.35 | 0.3 |
| Copies in the socket, in the process and into the page cache | 0.3 | 0.2 |
| Checksums, and coding | 0.04 | 0.12 |
| Fresh pages of the cache | 0.05, but over 1 on memory that a virtual machine has never touched | |

So the bytes need about **0.75 ms in holders and 0.6 in the front.** But one call costs a holder 0.6 to 0.8 ms, half of it Python with cold caches, whatever it carries. Twelve calls a put are ten times the limit, and one is as much again.
A round must therefore have about ten puts, which at 40 a second in a front takes 250 ms.

## The design

A round makes one call to each holder, which appends it with one write and gives one answer (`cluster/replicas/rounds.py`). Each put keeps its own small state machine (`tries.py`), and so its own coverage, spares and error.
It is coded when it comes, while its bytes are in the cache. Slow puts are confirmed together, where each used to call every holder again.

**When a round leaves.** It waits until it has a put for a third of the requests that its front has in progress. By Little's law that adds about a sixth to their time, at any load, and nothing with under six requests.
It leaves sooner with 32 puts, with 0.9 MB for one holder, or 20 ms for each other machine after the last one left. A merge's put, a pack and a second try take it along at once.

| rule | verdict |
| --- | --- |
| A fixed beat of 10 to 40 ms | Too short for 26 fronts, and too long for a few callers. Reasoned only. |
| Holders say how often they are called, as in the earlier port | It slows a few workers whose machines are idle. Not built again. |
| At most 10 ms for each machine | With 13 nodes on eight cores it was the bound, at rounds of one or two. |
| **A share of the crowd** | Built |

## Measured

On a quiet machine of 32 cores, in turn, three runs of 12 s: `hedgerow bench --lean --nodes 13 --cores 2 --saturate 900`. Other work changed the other roles between the two commits, so only `blobs` is this entry's.

| a cycle | before | after |
| --- | --- | --- |
| `blobs`, ms | 9.7, 7.6, 6.4 | 3.7, 3.1, 3.6 |
| Round trips among all servers | 22, 23, 23 | 7.1, 5.9, 7.6 |
| Cycles a second | 792, 724, 961 | 965, 1,083, 967 |
| Cycle p99, s | 2.0, 2.1, 1.6 | 1.5, 1.4, 1.4 |

That includes the holders' reads, and the index's stored runs. **The aim of 3 ms is narrowly missed.**

Rounds alone, by `benchmarks/puts.py 13 6000:1 --tls --rate 60` on a busy machine, one run each: the writer took 1.2 ms a put for 2.7, holders 1.4 for 3.8, and sends fell from 11.9 to 2.6. The median put took 79 ms for 5.

The other aims, with all nodes on eight cores, one run each. Those processes starve, so the times are too high.

| | measured | aim |
| --- | --- | --- |
| Sends a put, 13 nodes, 70 puts a second each | 3.3 | 4 |
| The same on 31 nodes, 20 a second each | 15.6, **missed** | 10 |
| The writer's ms a put in the first run, with making and naming the object | 2.3, **missed** | 1.2 |
| `blobs`, ms a cycle of 100 rows, 13 nodes at 562 a second; 11 nodes reported | 1.5, **missed** | 1 |

**A pause costs a round's wait more.** In the simulator, with 13 machines and 50 puts a second in a crowd of 45, the slowest put beside one paused holder took 0.32 s for 0.10. Beside two, which is more than the spares, it took 1.4 s for 1.0.

Headers, checks and the call of the codec are now in C, and a name is the first that passes a ranking of slots. Neither was timed by itself.
A holder asked for a file of each fragment's name, which was 3% of its time on ext4. It now lists a short folder once: 18 µs for ten fragments, against 76 to 82.

On 13 slow separate machines with 800 million rows, one run had `blobs` at 9.3 ms a cycle, where another set of machines had 21 before. There the kernel took as much time as all programs, and the holders' reads came from the disks.

## Spares were a quarter of the holders' work

On 13 separate machines, `py-spy` found about a quarter of `blobs` and a fifth of the keepers dropping fragments that had gone to spares early. For each, a keeper reads the whole object, and has every owner sync, evict and read back its own.
The budget was 3% of the bytes, but it earned by objects and spent by fragments, so 18% of large puts could have one. It now spends by objects, is 2%, and is used only if the spares could end the put.
Under load a keeper also rests 10 s between such passes, not one. These are in the table, and were not timed apart.

## The scrub

It verified up to 250 records a second on each machine, each with a turn in a thread and a look in the log's index. It now takes 4 MiB in one turn.
For fragments of 50 kB on ext4, on busy cores, a record took 876, 879 and 856 µs of CPU before, and 334, 282 and 396 after.

## Stripes: not built

One coded object for a round would save the work for each fragment, which is now about 15 µs in a holder, or 0.15 ms a cycle. It would also code a segment of 95 kB with six pieces, not three, which saves 40 kB of a cycle's 1,600 on 13 machines.
It would save no call. Holders are under the 5 ms at which compaction, and a new repair, `check` and backup, were to pay. On 31 machines such a segment takes six times its size, so the question is open there once links fill.

Direct writes were not tried either: keepers and the bundler read the records within seconds.

## What the simulator found

The new timing exposed three old faults of moves on full disks. A mover's wait for its team counted as work, and earned 20 s of rest.
A gift that may use the reserve was kept though its object was deferred. And a size that was guessed from a short last piece had one object read in vain every second.

## The waits, as of 0.9.0

Puts travel in **rounds**: one call to each holder, which appends all its fragments with one write. A busy front's round waits until it has a put for a third of the requests in progress (half, from 20 machines), but at most 20 ms for each other machine and 0.3 s in all. Its holders may wait up to 25 ms more, to share a sync. A lone put never waits, nor does a merge's.
