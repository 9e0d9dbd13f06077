# The index's values: on disk, by producer and address

**Problem.** A scattered value was a hashed claim of 11 to 14 bytes, so any attach touched any page. With the files evicted, 20 attaches read back 10 of the 11.4 bytes.
A hundred keys on 800 million rows needed 1.1 TB of memory. The aim was under 1 byte once a key is complete, and under 2 before.

**Roofline.** That a row has no value yet is one bit, or 0.125 bytes. Where a value lies is 17 bits of segment and 13 of position, so 3.7 bytes, which only a reader needs.
An attach of 10,000 values needs one cache line for each, or 0.1 to 0.3 ms. A key that is 0.1% done cannot take under 1.4 bytes a value.

## What was built

A value's key is a bijection of its word plus its producer's seed. So the index undoes it, and sorts by the result. No segment, message or slot changed.

- A run keeps each slot's **coverage** (the bits that each word has) apart from its **entries**. A probe reads entries only where it meets a bit. That has no false matches, and replaces the Bloom filter.
- Coverage that is spread over many runs is sparse, and each run costs a look. So a shard keeps a **union** of it in memory for each producer that is being written, in the same layout.
  It is renewed once the looks that it would have spared cost as much as that, and dropped after ten idle minutes.
- Guides hold only ids. A run may have 2 billion claims in a slot, where it had 200 million.

| option | verdict |
| --- | --- |
| A bit for each address, set as claims come | A prototype saved 0.7 of the index's 3.7 ms a cycle. Addresses are sparse, so a ten-row segment would take a page. Three copies pay where one is asked, and a start must read everything. |
| Coverage in each run, and no union | Measured: 38 ms for 10,000 values in 22 runs, where guides took 1.7. |
| A union that is good "up to segment n" | Reasoned: wrong once a lost segment is back and its run is made again. A union speaks only for the files that were read into it. |
| Values stay in guides | Reasoned: 1.5 to 3 bytes for each of the newest 512 million, busy or idle. It would have kept look-ups of scattered values quick. |
| Runs and merges for each producer | Not built. A complete key would end in one file, but chains, copying and twins would all need a second form. |

## Measured

Single runs on 3 cores of a machine with a load of 30 to 70 on 32. Bytes are exact, and times move by a third.
`benchmarks/index_values.py`, ten keys at once on 20 million rows, in bytes a value:

| done | files | written | unions | read back by 20 attaches | other memory, MiB |
| --- | --- | --- | --- | --- | --- |
| 3% | 5.4 | 6.5 | none yet | 1.49 | 197 |
| 10% | 6.5 | 7.8 | 1.05 | 0.42 | 304 |
| 30% | 7.4 | 8.9 | 0.65 | 0.25 | 399 |
| 100% | 6.5 | 7.8 | **0.19** | 0.00 | 483 |

The last column is mostly the table of the newest claims, which is as before, and stops growing at 64 million claims.
By arithmetic, a key that is under about 4% done takes 2 to 4 bytes a value, which misses the aim, but never more in all than it will at the end. Rows that were imported ten at a time take about 0.5 each.

The main job with 4 million rows and 12 workers, for 12 s, in turn:

| | before | now |
| --- | --- | --- |
| three nodes, cycles a second | 134, 105, 111 | 135, 97, 108 |
| their index, ms of CPU a cycle | 4.6, 4.7, 4.3 | 4.0, 4.4, 4.0 |
| a folder, cycles a second | 63, 55, 53 | 61, 58, 52 |

In a profile of the folder, the new code is 0.6% of the samples.

One shard alone, one run each, with every attach asking for its rivals:

| | before | now |
| --- | --- | --- |
| `index_values.py`, ten keys on 10 million rows: ms of CPU an attach | 5.7 | 3.5 |
| its memory beside the page cache, MiB | 996 | 615, and 19 of unions |
| `index_runs.py`, 150 million claims: ms a cycle to take in and seek rivals | 1.03 | **1.93** |
| its memory beside the page cache at the end, at 150, 200 and 250 million, MiB | 1,073, 1,080, 1,806 | 1,514, 1,474, 1,506 |

**So on a large index a cycle can cost 0.9 ms more,** where the aim was none. A scattered attach's search took 4.0 ms there, and had taken 1.4. Renewing the union is part of that.
We did not run a cluster at that size, or find why the last row rose at two sizes. A spare table would explain it.

**The price is paid by look-ups of scattered values that exist:** a `get`, a rerun, or a merge that must compare. Each looks in every run that has the producer, at up to 170 ns a look.
That was 38 ms for 10,000 values in 22 unmerged runs, and 8 ms for 1,000 in the run above. From the disk those 1,000 read 7,500 pages. We had guessed 55 ns. About half of both costs [was won back](#making-a-look-cheaper).

**At full size,** by arithmetic, one of five machines has 17.6 billion claims. Each is written four times, 30 bytes in all, and once more whenever the index grows fourfold. That is not level, but logarithmic.
A copy has 112 GB of ids and about 500 GB of values on disk, and 15 GB of unions if all 100 keys are being written. A start reads no values. A producer's first attaches then read its coverage, and no other's.

## Making a look cheaper

We blamed misses in the search of the fences, and meant to sort the probes. They were sorted already. In a profile of searches alone, three quarters of a look was in its block, whose steps and bits had to be decoded in turn.

| change | gain by itself |
| --- | --- |
| A block has offsets of one width, searched by halves. Its bits lie apart, and are skipped eight bytes at a time. | 10,000 values in 22 runs: 45 to 27 ms dense, 38 to 16 sparse |
| Only a scan first seeks the blocks of its two ends, which is a chain of misses. Others prefetch each level. | 1,000 values: 5.4 to 4.4 ms dense, 3.8 to 2.5 sparse. None for 10,000. |
| Coverage is prefetched 32 queries ahead, and not 256 at once. | 10,000, dense: 26 to 22 ms |
| The next word of a block is tried first. | It undoes the first change's cost to scans, which was a quarter. |
| A union lies in large pages, and has no descriptor. | 10,000 in one of 19 MB: 1.9 to 1.55 ms, and the first time 5.9 to 1.8 |
| A reader uses the union that writers have. | Absent values of a key being written cost what an attach's do. Present ones cost one more look. |
| Not kept: searching 32 blocks in step; walking the fences in order; batches of 512 | None, or a loss |
| Not kept: compiling for AVX2 | About a tenth, within the noise |

Together, in ms of CPU. Each figure is one run, on a machine with a load of 80 to 130 on 32 cores. The first four rows ran in turn, and the last side by side.
Dense runs have 2 million values each over 100 million rows, and sparse ones half a million over 800 million.

| | 0.6.0 | before | after |
| --- | --- | --- | --- |
| 10,000 values in 22 dense runs | 1.7, as above | 53, 43, 45 | 23, 26, 25 |
| in 22 sparse runs | | 36, 36, 37 | 15, 11, 16 |
| 1,000 there | | 8.6, 8.7, 8.8 | 2.8, 2.4, 3.4 |
| 10,000 that miss their union | | 3.7, 3.8, 3.9 | 1.3, 1.2, 1.4 |
| `index_runs.py`, 150 million claims: a cycle | 0.99, 1.10, 0.90 | 2.25, 3.02, 1.74 | **1.59, 1.64, 1.29** |

**Neither is back to 0.6.0.** The dense search reads half of the runs' 110 MB of coverage, so memory now limits it. Only skipping runs would reach 2 ms, and that takes a guide's 1.5 bytes a value.

**The price** is half a byte for each word. In the first table of measures, unions now take 1.21, 0.70 and 0.21 bytes a value, and files 0.2 to 0.4 more. A key takes over 2 bytes until it is about 5% done, by arithmetic.
Its other memory ended at 1,139 and 1,167 MiB, against 488. A spare table, kept for 15 s, was 514 of that, and the unions, which now count there, 40. We did not trace the other 125. Forty renewals leaked nothing.

## When the files do not fit

The aim was 70% of the main job's rate with memory for a quarter of the files. **It was not run,** since we had no limit on memory of our own to set. We counted pages, with all entries evicted before each probe, at 250 million claims.
Tags and coverage are 24% of those files.

| pages read for 10,000 | before | now |
| --- | --- | --- |
| absent ids | 3,900 | 2,900 |
| present ids | 33,000 to 34,000 | 23,000 to 35,000 |

Eviction takes some tags with the entries, so both are too high. But an attach must still read about a page for each id that it names, and no layout finds and confirms an id in 3.5 bytes.
So where ids are most of the index, as in the benchmark, we expect the aim to be missed by far. From seven complete scattered keys a row, all ids fit in a quarter, and attaches read nothing.
