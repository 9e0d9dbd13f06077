# Audio and neighbours, measured at two sizes

Each aim for audio and busy neighbours, with its figure. [Classes and costs](classes-and-costs.md), [audio by hash](audio-by-hash.md) and [writing audio](writing-audio.md) have the designs.

## Method

`python benchmarks/neighbours.py CASE` starts a new local cluster, without TLS, for each case. It times the neighbour alone for 6 s, and then beside the load. Every figure is one run.
A p99 rests on 200 to 800 calls, or on about 60 beside slow patterns. Clips are 128 KB. A clean cycle writes 10,000 rows, 33 times a second. A small cycle writes 100, one cycle at a time.

*Quiet* is a machine of 32 cores that ran nothing else, with three nodes of two cores on one disk. *Busy* is four cores of a machine whose load was 60 to 110, so trust only its ratios and bytes.
Both were at the commit "Hash and join a part on the loop". The one later change, "Hold parts back only beside small writes", was run on the busy machine with all its cores, and on the separate machines.

## Results

| aim | case | machine | alone, and beside | |
| --- | --- | --- | --- | --- |
| A clean cycle's p99 beside uploads at 1 Gbit/s is within 3 times | `uploads=2,4000,1000` | quiet | 37 and 57 ms: 1.5 times | met |
| | `uploads=2,10000,1000` | quiet | 35 and 60: 1.7 | met |
| The same, at 100 Mbit/s | `uploads=8,400,100` | quiet | 39 and 55: 1.4 | met |
| | `uploads=64,300,100` | quiet | 51 and 188: 3.7 | **missed** |
| | `uploads=8,400,100`, after the later change | busy | 104 and 107: 1.0 | met |
| | `uploads=64,200,100`, likewise | busy | 110 and 303: 2.8 | The busy machine flatters it |
| No upload that moves fails | all of those | | None failed. On the quiet machine the slowest took 4.8, 11.8, 4.6 and 9.0 s, where their links allow 4.2, 10.5, 4.2 and 3.1. | met |
| A scan beside readers at 100 Mbit/s keeps 70% of its rate | `readers=10,100` | quiet | 4,094 and 4,334 MB/s: 106% | met |
| | `readers=40,100` | quiet | 4,426 and 3,623: 82% | met |
| One clip by id beside them has a p99 within 3 times | `readers=10,100` | quiet | 14 and 13 ms | met |
| | `readers=40,100` | quiet | 14 and 22: 1.6 | met |
| A small cycle's p99 beside stalled filtered scans is within 3 times | `stalled=100` | busy | 52 and 96 ms: 1.8 | met |
| | `stalled=400` | busy | 46 and 106: 2.3 | met |
| The same, beside `Batches.count` | `counts=300` | busy | 40 and 58 ms: 1.4 | met |
| | `counts=1000` | busy | 50 and 56: 1.1 | met |
| A filter beside slow patterns is served | `patterns=2` | busy | p99 23 and 244 ms | met |
| | `patterns=8` | busy | 24 and 449 | met |
| Nested casts are refused or bounded | `casts=10` | busy | The front peaked at 166 MB | met |
| | `casts=100` | busy | 174 MB | met |
| A rerun that is cut otherwise, and a correction, each store under 2% of the audio | `reruns=300` | busy | 0.09% and 0.21% | met |
| | `reruns=3000` | busy | 0.08% and 0.20% | met |
| A rerun after a crash sends only what is missing | `reruns=300` | busy | The crashed run sent 53.4%, and its rerun 46.7% | met |
| | `reruns=3000` | busy | 50.2% and 49.9% | met |
| A front stays within 256 MB, whatever the write's size | `uploads=1,1000,0` | quiet | 84 MB | met |
| | `uploads=1,10000,0` | quiet | 139 MB, and 168 under the 64 uploads | met |
| Imports on 15 machines reach 85% of what the disks allow, about 1,200 MB/s | `hedgerow bench`, 1,000 clips a write, before the later change | separate | The disks took 945 MB/s of audio in their busiest 6 s: 79% | **missed** |
| | 250 clips a write | separate | 1,013 MB/s: 84% | **narrowly missed** |
| They take 12 s of CPU a GB | 1,000 clips | separate | 29.9 s, from 40.7 | **missed** |
| | 250 | separate | 28.9 s | **missed** |

## What explains the misses

- **64 uploads.** They offer 800 MB/s, or 2.4 GB/s in three copies, to one disk, which took a third of that in short steps. So parts always wait for it, and each of a cycle's syncs waits for a step of up to nine processes. The disk alone was not timed there. The median cycle went from 27 to 48 ms.
- **The rate of imports.** Half of each machine's cores were idle. Six of the 15 lost 0.7 to 2.5 cores to their hosts, and wrote 134 to 189 MB/s, against 200 to 253 for most others. We did not measure what the tunnels allow.
- **Their CPU.** The floor is about 6 s a GB on the quiet machine, where imports take 9.5 to 11 without TLS. On the separate machines a plain Python loop is up to three times as slow, and sockets through tunnels are the largest item.
  [Writing audio](writing-audio.md#cpu) has the parts.

## Also seen

- The first scan of new audio ran at 1,570 to 1,770 MB/s on the quiet machine, and later ones at over 4,000, since parts are written past the page cache.
- No change was aimed at the scan beside slow readers. The earlier 54 to 75% was measured with another script's ranks running too, so the two do not compare.
- Readers, unlike writers, take a front far past 256 MB: 645 beside 40 slow scans, and 735 beside 400 stalled ones. The gate of scans alone allows 384 MiB.
- A plain filter beside slow patterns is served, but nine times as slowly at the median.
- One clip by id was not compared with 0.4.0 again. It was up to a quarter slower.
