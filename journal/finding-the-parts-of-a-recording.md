# A segment's entry lists the recordings that its ids name

**The problem.** The branch may have a new part already, as `NAME@START+DURATION` with another duration, unit or path. The index finds only whole ids, so [the search](the-same-clip-under-another-id.md) read all of them whenever a row had a start: 13 minutes at 800 million, by extrapolation. It did so even for Kaldi and Lhotse, into branches where no id has an `@`.

| option | result |
| --- | --- |
| Ask the index for each spelling of the row's own times | It misses a corrected end or start, and adds that part twice. |
| Filter the scan by a pattern | It passes the old test, which counted the ids that the client got, and only moves the scan to the store. The test now counts there. |
| Have each segment claim its recordings in the index | The only one whose cost is the import's size alone. But claims are numbered by position, and two segments that share one are rivals, so every merge would have to tell the kinds apart. Not built. |
| A catalogue that imports bring up to date, in a hidden branch or the archive | Each id is read once, but a look-up then writes, and backups, restores and the collector all meet a new kind of state. Not built. |
| **List the hashes of a segment's recordings in its entry** | Chosen. It is written with the segment, so it holds for `import_rows`, copies and merges too. A missing list only means that the ids are read. |

A recording's name is the last part of its path less its suffix, so a longer or shorter path has the same one. Segments with no parts are told apart by their kind, which every front already keeps in an array.

**Measured** by importing ten new parts into a folder's branch of a million rows, on three cores of a busy machine. These are the seconds of eight imports for each release, in two alternating runs.

| the branch's ids | 0.8.0 | now |
| --- | --- | --- |
| No parts, in 20 segments | 0.72 to 0.93 | 0.05 to 0.14 |
| Parts, in 5,000 segments of 200, as audio makes them | 1.4 to 4.5 | 0.06 to 0.11 |
| Parts, in 20 segments of 1,250 recordings, which have no list | 1.4 to 1.7 | 0.18 to 0.28 |

The last row is the gain of reading in the store by itself, and is what stores of earlier formats get. About 0.05 s of each is the import.
Making a list takes 1 µs for a small write with no `@`, 45 µs for 200 parts, and 3.7 ms for 65,536. The 5,000 writes took 24 and 26 s of CPU against 20 and 21, but the release has other changes, and the lists account for 0.2 s.

**What still grows with the branch:** one entry for each segment that has parts, the ids of segments with no list, and the ids that were removed. Nothing was measured beyond a million rows.
