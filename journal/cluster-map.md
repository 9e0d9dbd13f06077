# The cluster's map, and when an object is covered

**Problem.** A cluster's shape is a file on each node, and its number of zones is fixed for ever. To add, lose and retire machines under load, and to code objects, all nodes need one versioned record of where things belong,
and one rule for when an object is safe. `cluster/map/` has both. [Changing machines](changing-machines.md) says how nodes follow it.

## Rows are stored

Position n of a slot's row holds fragment n, so a machine that shifts by one position must be given another fragment. Counted over 4,096 rows, from 15 machines at 7+7:

| change | fragments to make for each object | the share of the machines that come or go |
| --- | --- | --- |
| add one, by rendezvous ranking as today | 6.66 | 0.88 |
| **add one** | 0.88 | 0.88 |
| **retire one** (f falls to 6) | 0.87 | 0.87 |
| **replace one, or do without a dead one** | 0.93 | 0.93 |
| **add two** (f rises to 8) | 2.65 | 1.76 |

A new zone takes a random position, and whoever had it goes to the end. A zone that leaves gives its position to the last. Both keep a row a fair shuffle, so no balancing pass is needed.
Every position is then even, which keeps disks even for any k, and reads too. The last line is its price: the new parity position is mostly the old spare's, and not a newcomer's.

The worst machine was 4.3% off the mean on 5 to 101 machines, and 4.2% on the way from 3 to 31 and back, one at a time.
Within a zone, chance is not enough: today's hashing leaves one of 100 machines in five zones 37% off. So a zone's machines are dealt each position exactly, which gives 2.5%. Zones of unlike sizes cannot be even.

Today three zones have their copies in one fixed order. Grown from that, the first zones would hold most of the pieces, and serve most reads. So the first map rotates each row's owners, which moves no copy.

A new k moves everything, so the old one stays while it costs at most 2.15 times and leaves a spare. We first meant 2.25, which misses the target of 2.2.

**The price** is size: a layout takes 25 kB on 3 machines, 124 on 15, 256 on 31 and 835 on 101. A change takes 0.1 s of CPU on 15, and 0.6 on 101.

## A list of layouts

The first design had two, old and next. But a machine may die in the middle of a move that takes days, and that change cannot wait. So a change appends a layout and resets the watermark, and the mover's end drops all but the last.
Puts are fenced by the layout's `since`. By the map's version, each step of the watermark would refuse the puts under way.

A dead machine just leaves the rows. f and k stay, and puts have fewer pieces while rows are short. Only an operator's change lowers f, and only with consent.

The first map keeps the zones of the cluster file even if they were dealt by default. To part them at once would weaken "any two of five zones" to "any two machines" before anything had moved.
Zones count as declared unless they are the very ones that `cluster init` deals by default. `keep_zones` overrides that.

## Covered

For each k apart, `coverage` gives as many fragment numbers as it can a zone of their own. That count less k is how many more zones may fail. It takes 14 µs at 7+7.

| option | why not, or why |
| --- | --- |
| Count holders, or numbers, or take the smaller count | Too high. A zone with numbers 0, 1 and 2, and two more with 3, make three zones and four numbers. Yet at k = 2 the loss of the first zone is fatal. |
| Try every set of failures | Exact, but there are 300 million sets of 15 from 31. The tests do this on small clusters. |
| **A matching** | Chosen. It is never too high, and exact for what one put leaves. It can be too low where numbers repeat, or several ks help each other. |

**Absent** needs, in every layout that may have the object, that those who do not deny it span at most f zones. That is today's rule where there is one layout. With one f for all machines, two silent newcomers would block the proof throughout a move from 3 to 15.
**Lost** needs every machine that is not retired, the dead too. Both count only reports that were made under the asker's version of the map, since a move could otherwise slip between two looks.

Fourteen faults were planted, one at a time, and the tests caught each. Among them: covered at a majority or one fragment early; a zone or a number counted twice; two ks added up;
a report of another version; only the last layout asked; a leaving machine counted; a death that lowers f. These are tests of pure functions. No simulator has run them against races yet.
