# Objects are coded as they are written

**Problem.** To outlast any minority, 0.6.0 put whole copies on a majority: 3, 5 and 7 times the audio's size on 5, 9 and 13 machines. Thirteen took audio no faster than three.
This is how [the codec](erasure-codec.md), [the fragments](fragments.md) and [the map](cluster-map.md) became the path of every put and read.

## A holder's keys

During a move a machine may hold several fragments of one object, and its logs knew only names.

| option | why not, or why |
| --- | --- |
| A fragment is an object, named by its own hash | Nothing leads from an object's name to its fragments. It needs a table of locations. |
| A folder of fragments for each object | A `mkdir` and two more syncs for each, and no shared writes. |
| **A key: the name, with k and the number if k > 1** | Chosen. A copy of 0.6.0 has its key already. A record marks itself with one bit of its length. The log's index has k and the number in the unused top of the offset, so old indexes stay valid, and one look finds every fragment of a name. |

These were reasoned, and not measured. The price: to find all the *files* of a name, a holder lists the epoch's folder.

## Puts

A put tries one k, and ends when `coverage` says so. A spare takes its own number, so no number can count twice. If too few answer, or the rest stay silent for about a second, it starts again with a lower k.

A process writes to its own disk directly, and its map may be old. So the fence is on the disk, and is read *after* the write: whoever raises it and then lists the disk misses no put that counts.

Parts used to be files over 2 MiB, with a connection of their own. From k = 3 their fragments fell under both limits, and so into the queue of the small writes. We saw that by reading, and not in a figure.
They now keep their own connection, and go into the log in steps, with small puts in between. A file for each would take three syncs for 0.7 MB. We did not measure that, nor what they now cost the page cache.

## Reads

A reader knows neither the size nor k. It guesses from the map and from the span's hint. A holder that lacks the key answers with the same range of whatever it has of the object, with its size, so a wrong guess costs one round trip, once for each object.
One state machine without I/O (`search.py`) serves copies and fragments, one read or thousands. Then come three slower steps: ask everyone what they have; have them verify it; and decode subsets until one has the name.

Calls that are late are raced while under a tenth are, and otherwise after a second. That budget counts calls, and a race costs up to k times the bytes.

"Absent" and "lost" take two rounds with the same answers, since the mover may carry a fragment from a machine that has yet to look to one that has looked.

## Measured

`benchmarks/coded_objects.py`: local nodes on four cores in all, one disk, no TLS; 256 MB of 128 kB clips; 10 cycles a second. **One run each** (two of coded on 13), on a machine whose load was 50 to 65. Trust the bytes, and only large ratios of the rest. Each cell is 0.6.0 / coded.

| machines | 5 | 9 | 13 | target |
| --- | --- | --- | --- | --- |
| audio, times stored | 3.01 / 2.04 | 5.01 / 2.04 | 7.01 / 2.04 | 2.2: met |
| MB written a cycle | 1.17 / 0.81 | 2.05 / 1.00 | 3.13 / 1.18, 1.03 | 1.0 on 13: missed |
| MB stored a cycle | 1.03 / 0.66 | 1.84 / 0.73 | 2.87 / 0.76, 0.80 | |
| server CPU, s a GB of audio | 12.9 / 11.1 | 27.4 / 16.5 | 33.9 / 26.6, 20.6 | 14 on 15: missed on 13 |
| import, MB/s | 137 / 177 | 67 / 148 | 84 / 96, 90 | needs separate machines |
| scan of clips, MB/s | 2,281 / 824 | 1,507 / 741 | 1,483 / 832, 648 | a tenth slower: missed |
| scan of 200,000 rows, ms | 16 / 26 | 20 / 22 | 17 / 27, 39 | the same: missed |
| one clip by id, ms | 4.8 / 5.3 | 3.6 / 4.3 | 3.2 / 5.4, 4.3 | the same: missed |
| minority dead: scan of clips | 2,425 / 850 | 1,963 / 1,018 | 1,928 / 845, 464 | half of healthy: met |
| minority dead: scan of rows | 14 / 29 | 17 / 33 | 19 / 65, 292 | the same: missed on 13 |
| minority dead: slowest of 300 gets, ms | 81 / 51 | 112 / 113 | 172 / 108, 236 | 3 s: met |

- **Written bytes** exceed the stored ones by 0.42 MB a cycle on 13. That grows with the machines, as each sync of a journal or a log writes whole pages. It should shrink at higher rates.
- **The CPU** includes all that idle nodes spend while one client imports in turn.
- **Scans lose their local reads.** A writer kept a copy, so in this benchmark the node that was asked had most of the clips. Now nearly every byte passes through a second process. In a streaming scan on five, at 1,230 MB/s, the holders took 1.0 s a GB and the fronts 1.3, which with the client fills most of four cores.
  The profile is flat: copies, Python and wake-ups. Only clients that read from the holders would remove the hop.
- **With a minority dead,** each read of a few pages fetches its own columns from k machines, though the reads of one segment could share them. That is probably why rows suffer more than clips, which come as whole parts.

## What the tests catch

`tests/simulation/test_coded_objects.py` runs with no repair at all, so that nothing can make up for a put. It catches a put that ends one fragment early, a number that counts twice, and a writer that ignores the fence.
Its random runs missed one bug, which we found by reading: a read followed the leftovers of another k, and waited for ever on a hung disk, though the object decoded without it.
