# Three copies in five zones, against five

**Problem.** Five zones kept five copies and waited for three, so five machines wrote as much each as three do, and their disks bound them.
Three copies that are all synced before the acknowledgement survive the same two losses.

Five separate machines of eight cores, 10 million rows, 12 s, one run each. Five copies is `MOST_COPIES = 5`, as in the commit
"Choose a segment's machines by their load and room".

| | cycles/s | write p99 and slowest, ms | cycle p99, ms | kB written a cycle | kB on the wire | CPU, ms |
| --- | --- | --- | --- | --- | --- | --- |
| five, 280 workers | 458 | 1,296, 1,873 | 1,593 | 3,003 | | 48.5 |
| three, hedging freely | 471 | 698, 895 | 1,034 | 2,432 | | 44.3 |
| five, later code, 350 workers | 559 | 695, 942 | 1,053 | 2,144 | 2,261 | 37.3 |
| **three, later code** | **609** | 654, 872 | 1,010 | 1,423 | 1,557 | 33.4 |

With five copies the busiest disks were at their limit. With three they were at two thirds of it, and the index processes at a full core,
so the rate gained only 9%. One machine also lost a quarter of its CPU in that run. 0.4.0 did 317 to 374 on machines of this kind, but not in the same hour.

**The slowest write.** We feared that waiting for all three would be slower than for the quickest three of five. It was not, since the disks have less to do.
If an owner is slow, a **spare** in another zone gets a copy, and hands it over later. At first that happened after five times the usual delay, and
at the top rate it put back about half of the bytes saved. Now such copies are at most 3% of the bytes, until a put has waited 0.5 s.

**Repair.** An emptied node fetches three fifths of the objects, where it fetched all. That is arithmetic, and was not timed.

## What a spare must do after a start

An acknowledged object is still in a majority of zones, so the rule for "absent" stands. But a spare that loses its disk owns nothing that it lost.
If it came back whole without the copy, three zones could deny an object.

| option | why not, or why |
| --- | --- |
| No spares: give a failed put another name | Reasoned only. Packs and restored objects cannot be renamed, and nine names in ten have an owner in one of two dead zones. |
| The holders note each object that went to a spare | Reasoned only. It adds a synced round to such puts, and the notes need repair of their own. |
| A node is whole only once every zone has answered | Reasoned only. One dead machine would keep every restarted one counted as failed. |
| **A starting node fetches whatever fewer than three zones offer** | Chosen. Puts pay nothing, and with every zone up there is next to nothing to fetch. |

Its price: a node that starts while another zone is down makes the third copy of three tenths of the store, and stops only if that zone returns.
It also holds the names of its spare slots in memory until it is whole, about 30 bytes for each object of the store, and more while it sorts them.

Stores with five copies need no conversion. The two surplus copies look like spares', and go once the three owners have verified theirs.

## The simulation

`tests/simulation/test_replicas.py` runs the real writer, reader, handlers and keeper on real folders, with simulated time and calls. Messages are lost or late,
machines pause, crash or are cut off, and a minority of zones get old or empty disks or cut logs. Four times a second it checks that each acknowledged object is in
a majority of zones, less those that lost data and are not yet whole. 50 seeds of each of four layouts found no fault. It does not model unsynced writes or flipped bits.

It must catch five planted faults. Random faults alone never caught a slow put that is not confirmed, in 40 seeds. It needed an ambush, which delays the other copies and then empties the
first holder, and more than five machines: among five, the writer's own copy always repairs the victim.
