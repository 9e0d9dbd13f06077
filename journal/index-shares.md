# Three copies of the index, in shares that move

**Problem.** Up to 0.6.0 the cluster file placed the index, with a whole copy in a majority of zones. By default each machine is a zone, so 7 of 13 machines each held all of it: 12.8 GB at 800 million rows, however many machines were bought. A dead holder was never replaced, and a change took restarts.

**Now** the map has shares of the 32 slots, each with three holders in distinct zones. A warden in the leader's `home` changes that by the rules of `cluster/map/shares.py`.

## No answer rests on the map

We expected to fence questions by the map's version, as puts are. None is needed. A run is a fact about the log, whoever wrote it and however old it is. A question names its slots and a place in the log, and a shard answers only once it has read that far in those slots. So a stale map, an old disk or a wrong decision of the warden's can only make a question fail. The front then reads the map, and puts the whole question again.

The simulation (`tests/index/test_moving_shares.py`) runs the real holders, fronts and warden, and compares each answer with a full search. It passed 126 seeds, and 200 more for a model that tested it, of deaths, old and empty disks, stale maps, new and retiring machines, and changes of warden. Three planted faults are caught: answering for another share, answering before being whole, and dropping the old holders early. The second at first was not, since nobody asked a holder in the moment after its start.

## Choices

| question | chosen | not chosen, and why |
| --- | --- | --- |
| A holder's slots change | A new shard beside the old, in its own folder, which starts with hard links to the machine's runs | Opening the shard again loses its table, so all holders would pause, or change in three rounds. |
| Which slots a share has | A stretch, which is one read of stored claims | Dealing so that few slots move saved copying, but every share changes anyway. |
| A machine reboots | After five silent rounds of a second it gets a stand-in, and keeps its place. The stand-in goes after it has been steady for a minute. | Moving the share costs a second copy when the machine returns, and one for each stutter. |
| Whom a front asks | Its own zone only if that has a whole copy, and otherwise the same holder as every front | Asking the local holder makes all three follow the log promptly. This was not timed alone. |
| How many shares | One for three machines, and at most five until one fills a third of a machine's memory | See below. |

The alternatives in this table were reasoned, not built.

## Both sides of the trade

`benchmarks/index_shares.py`: 13 one-core nodes on five cores, 32 lean workers, 10,000 rows a cycle, 8 s. The versions ran in turn. The machine's load was 20 to 90 from other work, and rates were only 48 to 85 cycles a second, so trust the counts over the times.

| | 0.6.0: 7 whole copies | **3 × 4 shares** | 3 whole copies |
| --- | --- | --- | --- |
| The index's CPU, ms a cycle, each run | 10.1, 12.6 | 8.0, 6.7, 8.8, 8.1 | 4.6, 4.9 |
| The fronts' | 14.0, 15.2 | 15.0, 15.1, 17.7, 16.0 | 12.2, 13.0 |
| The index's processes, GB | 2.2 to 2.4 | 1.9 to 2.1 | 1.1 |
| The same after loading 25 million rows | 3.8 | 4.0 | |
| Its files then, MB in all | 2,062 | 704 | |
| On one holder | 295 | 59 | |
| The first look-up after three holders of a share are killed, s | 0.3 to 0.5 | 9.2, 7.7, 7.1, 6.3 | 9.3, 9.4 |
| The same at 25 million rows | 0.3 | 9.3, 7.9 | |

A holder's files, which are what must fit in memory, fall fivefold. Tables do not shrink, since twelve processes have them.

In one run a cycle made 12 announcements and 6.9 questions. Holders made 2.5 calls to the journal, and read no claims from segments, so coded segments cost a healthy index nothing. The index was a tenth of all CPU.

**One share is cheapest at a low rate,** by about 3 ms in the index and 3 in the fronts. We kept four. At 33 cycles a second that is a fifth of a core in the whole cluster. At a high rate fronts [send in batches](what-a-shard-costs.md), and one shard's loop could not keep up: it takes about 570 µs a cycle. Dividing by load would copy the index just when the cluster is busiest. `index = true` on three machines gives one share. Building each run once and copying it was not tried: a standby must hash the claims anyway, to answer at once.

## Making a share again from the log

We had assumed that a holder of a quarter reads a quarter. But claims are worked out from all of a segment's ids. So each of three new holders would read and hash the whole store.
Now they ask all holders in turn, by segment number, and each helper keeps its answers for the other two.

| 25 million rows on the 13 nodes | CPU of each new holder, s | of each other holder |
| --- | --- | --- |
| alone (one run) | 1.8 to 2.0 | 0.2 |
| with helpers (two runs) | 0.7 to 1.0, and 2.1 to 2.6 where its process had to start | 0.2 to 0.4 |

The lone run paused for 24 s, which its CPU does not explain. We kept no log of it. A warden that has never heard a machine waits out its own first 20 s, and that cluster was young.

800 million rows do not fit on this machine. `benchmarks/index_rebuild.py` runs a real holder of a quarter and three real helpers, whose log waits 10 ms and draws claims at random. The holder was whole after 8.5 s at 200 million rows, and **30 s at 800 million** (one run each). With 7 to 9 s to notice and to change the map, that is about 40 s. It leaves out the helpers' reading and hashing, estimated at 8 s of CPU and 1 to 3 GB for each of ten, and the claims of values, which add in proportion. A store with many keys on each row will therefore pause for longer than a minute. The limit is the one holder's hashing: to go further, divide the lost share itself.

## Traps

- **A link to a process that has rightly ended stays suspect,** and a suspect link makes callers avoid the whole machine. `Peers` now hangs up on an index that the map ends.
- **A machine that was invited long before it started** counted as unsteady, and got no share for a minute.
- **A warden whose own process is cut off or overloaded** would pile every share on the few that it hears. It does nothing while most voters seem absent.

## Costs and times, as of 0.9.0

A copy needs 17 to 20 bytes of memory for each row, and 0.2 more for each key that is being attached, divided among the shares, and a holder 1.5 GB more. Every write calls all holders, so there are more than five shares only once one fills a third of a machine's memory.
The holders of the first share also keep 14 bytes of disk for each old op id. If 3 of those do not fit in memory, an operation costs a few reads.

Any two failures cause no pause. After 5 s of a holder's silence, another makes a copy. The index is also stored as objects, at 14 bytes a row before coding. So if all three holders of a share fail at once, new ones answer from those. A large write waits until each has fetched about a seventh of the share, and repair pauses for up to 15 s meanwhile.

## The protocol, as of 0.9.0

Claims are hashed into 32 slots, divided into **shares**. A writer sends its claims to every holder while it
stores the segment, and asks the quickest. Claims that do not come are read from the segment.
A busy front keeps to each share's first holder, with one message a round, and tells the others in bulk. One search answers a round of all fronts' messages.

In a cluster, archived op ids have a share of their own, on the holders of the first. So branches and deletes wait for no other. Until its runs are stored, as just after an upgrade, the others answer.

The leader's `home` asks every holder how far it has read, each second, and moves shares in the map. The first holder's keeper **stores** each run as objects. A new holder takes those, and reads only the rest of the log, for which all other holders hash ids.
It answers once it has the two ends of each run's file: a search first fetches the blocks that it reads, and the rest follows. On busy processors, moves and all but urgent repairs give way.

A holder that nobody asks hashes its newest claims only when a question comes. New claims stay in memory, and then go to an unchanging file, a **run**. One filter in memory, the **guide**, says which runs may have an id.
A run sorts its values by producer and address, and keeps their **coverage**, a bit for each address, apart from the rest. A node unites each active producer's coverage in memory. An attach that meets none of its bits skips those runs.
Segments that make the same claims, as exact reruns do, are indexed once. Reruns with other cuts make a **crowd**, and a question that meets one waits in a lane of its own.
An index that finds a segment lost goes on without it, and names it in its answers. Only a version that holds it, or needs it for its past, refuses.

A missing, damaged or foreign run is fetched from its objects or computed again. Meanwhile, or after 0.35 s plus a round, another holder answers.
