# The index: one table in memory, or tags in memory and entries on disk

**Problem.** The [runs](index-layout.md) cost three copies about 10 ms a cycle and 21 bytes a row, and their probes grew with the
index. A prototype of one hash table took 1.5 ms at any size. The aim was 2 ms, 14 bytes, and the same cost at 800 million rows as
at 10. **The bytes are about met. The time is not: it fell by a third to a half, and still doubles with the size.**

All figures are from one virtual machine with 32 AMD EPYC cores and 40 to 65 busy threads, so a cache miss was slow.
Each is one run unless it is a range. Compare within a table.

## One table lost

The prototype was sized in advance, kept 30 bits of hash, and never wrote a file. `experiments/one_table.c` adds growth, by a quarter
and a slot at a time, and checkpoints. Cells are ms of CPU for 10,000 ids.

| | bytes a row | take in | absent | present | ids' part of a cycle, three copies |
| --- | --- | --- | --- | --- | --- |
| table at most 75% full, 10M rows | 20.3 | 2.2 | 0.6 | 0.9 | 4.0 |
| table at most 88% full, 10M | 17.5 | 2.2 | 1.2 | 1.4 | 4.7 |
| the same, 800M | 16.3 | 2.2 | 1.7 | 2.0 | 5.1 |
| runs, 10M | 14 | 1.1 | 0.7 | 0.9 | 2.5 |
| runs, 800M | 14 | 1.4 | 2.6 | 3.6 | 5.3 |

The runs' intake is that of the mixed load, for each claim. Three copies take a claim in and one probes for it, so a miss at intake
counts three times. Of the table's 2.2 ms, growth and checkpoints are about half, or more when it is small. It is level with the runs only at full size,
and there it is flattered: it keeps 64 bits of hash, has no checksums, and leaves values out. A denser table with better
probing was not tried. The other needs decided it:

- A restart reads the whole table, which a command in a folder cannot afford. Runs are mapped, and open in 0.24 s at 800M rows.
- A table that does not fit in memory reads the disk for absent ids too, and writes it for every insert.
- Processes can share immutable files, and nodes can copy them.

## What the runs gained

`benchmarks/index_runs.py`, ms of CPU a cycle, 0.3.0 → now. Two thirds of the claims are rows, so the last line has 800M.

| claims | take in | probes | three zones | bytes a claim in files |
| --- | --- | --- | --- | --- |
| 15M | 0.55 → 0.85 | 3.4 → 1.1 | 5.0 → 3.7 | |
| 100M | 0.92 → 0.86 | 3.9 → 1.7 | 6.6 → 4.3 | 18.5 → 14.3 |
| 1,200M | 1.05 → 1.08 | 11.0 → 3.9 | 14.2 → 7.2 | 18.6 → 14.2 |

The tables add 0.3 GB at the smaller sizes and 1.3 GB at the largest, where they make it 15.3 bytes a claim. On three local nodes
at their peak, from 10M rows, the `index` processes went from 8.8-10.0 ms a cycle (`1621950`) to 5.2-6.9, in two alternating runs,
and from 2.7 wake-ups to 1.1. That includes hashing each id again in each zone. Other roles fell by up to a third between the same
commits, so some of it may be the machine or other changes.

- **Tags in place of a Bloom filter, a directory and a bucket.** The filter's bits were stored twice; a tag is part of the hash.
  A present id now reads two cache lines, where it read about six and summed a dozen claims.
- **86 bits of hash, in place of 128.** What the engine does with a row on that word alone is in the
  [architecture](../docs/internals/architecture.md#the-index).
- **Ids and values apart.** A table keeps the coverage of each word beside its head, so a fresh attach does not walk up to 64
  neighbours. That took a scattered probe from 2.2 ms to 1.2 at 15M claims.
- **Tables grow with the index, and runs have no cap that matters,** since a large merge goes a slot at a time. By simulation, 800M rows
  have five or six runs. While loading at about 7M claims a second, the files briefly took 18 bytes a claim. Taking the
  smallest merge first made that 21: the first slots were merged again and again, and the shared inputs stayed.
- **Probes of up to 32,768 claims stay on the event loop.** A shard of ten, with the headline's messages handed to it in
  process, takes 0.11 to 0.15 ms a cycle there.
- A fresh import skips the table that holds its own claims. It and a larger first table were made together, and the gain was
  within the noise.

## What is left

Half of the processes' time is native, and mostly waits for memory: the samples fall on the prefetch, which suggests page walks. A run
costs a probe 17 ns an id when small, and 35 at 330M claims. An eighth is the kernel clearing new pages, and a sixth is Python.

Writing a claim once more costs about as much as two more runs to probe. A simulation of nine merge rules with those prices gave
5.6 to 6.5 ms at the largest size, so no rule helps much. Writing over old files would save the clearing, and was not built.

Wrong guesses: that the table's cost would be its one miss; and that Python and wake-ups were most of the 10 ms. The first form of the
experiment was also three times too slow, because the compiler dropped a function that only prefetched.

## When it does not fit

Tags and filters are 23% of the files. One node had 100M rows, and all the rest was evicted five times a second. That is harsher than
a memory limit of a quarter, but does not test the kernel's own choice of pages. Of three zones, each probes for a third of the cycles.

| cycles a second offered | done | merge p99, ms | cycle p99, ms | pages read a second |
| --- | --- | --- | --- | --- |
| 11, nothing evicted | 11.0 | 24 | 186 | 0 |
| 11 | 10.7 | 50 | 729 | 48,000 |
| 17 | 16.9 | 62 | 1,375 | 60,000 |
| 33 | 31.1 | 208 | 2,999 | 108,000 |

So the lab's peak needs a disk of about 50,000 random reads a second in each zone.

## Adding a machine

Slots were dealt in ranges, and the folder was named after the range, so a new machine made its whole zone read the log again. Now
each machine in the file takes its share from those before it. Rendezvous hashing would not depend on the order, but with 32 slots
it would give some of ten machines about twice their share. The price is that removing a machine from the middle also moves the
shares of those after it.

Since ids are hashed again from their segments, reading a share from the log costs as much as reading all of it. So a shard copies
runs from its peers. A third machine beside two, with 120M rows, had caught up 8 s after the cluster started, and the two kept every
file. Runs of under 32M claims hold all their shard's slots, and are copied whole.
