# The index: a table in memory, and packed runs

This is the layout of 0.3.0. [Tags](one-table-or-runs.md) have replaced its part for ids, and [coverage](values-by-address.md) that for values.

**Problem.** On one machine the three index processes used 13.6 of a cycle's 45 ms, half of it in the kernel. A claim took
27 to 28 bytes, all of them hot, and merges stalled for seconds. The loser is the index of commit `200b950`: a run for each
segment, merged eight at a time through a shared mapping, with entries of 24 bytes and a 48-bit filter in each bucket.

**Measured** with `benchmarks/index_runs.py`, which has the benchmark's mix. Cells are ms of CPU a cycle, old → new, on a shared
machine with a Zen 5 processor and the cluster's `malloc` settings. Each has two runs, except old at 500M. The total is three
zones' intake and one zone's probes.

| claims | take in | probes | total |
| --- | --- | --- | --- |
| 50M | 1.02-1.04 → 0.32-0.37 | 2.9-3.4 → 1.6-1.9 | 6.0-6.6 → 2.6-3.1 |
| 200M | 1.58-1.77 → 0.48-0.55 | 4.8-5.1 → 2.4-2.6 | 9.8-10.1 → 3.8-4.2 |
| 500M | 1.59 → 0.80-0.91 | 8.6 → 5.2-5.4 | 13.4 → 7.6-8.1 |

On a quiet Zen 3 at 200M, with three runs of an earlier form of the code and the script, the total went from 11.6-14.6 to
7.8-8.2. There the probes for ids were *slower*: 2.5-3.1 → 3.2-3.5 for 10,000 absent, and 3.4-4.0 → 4.9-5.3 for present.
Called directly, without a thread, they were level. In a cluster on one machine the index went from 13.6 ms to 6.0, one run each.
The aim was a third, and it was missed.

## What changed, and why

- **A table for the newest million claims** replaces a build and two levels of merges. Its cells lie in blocks by key, so that
  it is written out within the cache, and its memory is used again.
- **Packed claims.** The bucket gives the key's top bits, the address counts from the run's start, and a detail with one bit set
  is a tag. A row takes 21 bytes in all and a scattered value 13, and all 128 bits still decide. A scattered value's whole cost
  fell from 47 bytes to 31.5 (`benchmarks/features.py space`, embedded).
- **The filter knows which value of a word a claim is for.** Up to 64 scattered values share a key, so a filter of keys let a
  scattered attach into nearly every run. That was the dearest probe: 10 ms → 2 at 200M.
- **Merges use `pread` and `pwrite`**, in aligned pieces of 2 MB, which the kernel maps as huge pages. Pieces of 512 KB saved
  0.1 ms of intake in each zone, and cost the probes 0.6.
- **Small and large merges are separate jobs**, and a backlog is merged from its start. Before, only the chain's end was merged.

## Stalls

Three shards took in 100M claims each on one disk, while other processes synced 4 KB at a time. Two runs.

| | longest fsync, ms | seconds in fsyncs over 50 ms |
| --- | --- | --- |
| old | 357-436 | 3.1-3.8 |
| new, with one fsync at a merge's end | 324-711 | 1.1-1.4 |
| new, paced with `sync_file_range` | 53-73 | 0.1-0.2 |

So the burst of writeback does hold up others, and pacing cures it. A table's own run is not synced, since most are merged away
before they reach the disk and a lost one costs 1,024 segments at most. Merged runs are synced, which keeps recovery bounded.

## When the index does not fit

At 174M claims, all but the filters and directories was evicted before each probe of 10,000. Those are 0.55 of 3.1 GB, and were
0.6 of 4.6. This is the worst case for the claims, and not a real memory limit: the kernel's own choice of pages was not tested.

| probe | old: reads, ms | new: reads, ms |
| --- | --- | --- |
| absent ids | 950, 62-78 | 55-85, 4-175 (median 8) |
| present ids | 11,000, 670-870 | 10,300, 180-290 |
| scattered values | 69,000, 4,200-4,800 | 3,000, 47-76 |

Present ids took 840-920 ms until a slow batch made the next one start its reads together.

## What is left, and wrong guesses

- We budgeted 5 ns for a cache miss. A loop of nothing but independent random reads takes 9 to 14 ns on these virtual machines, and
  a probe now takes about 12 for each run. So only fewer runs would help. By estimate, a fan-in of 4 or merges beyond 80M
  would cost about as much in intake as they save. Neither was built.
- A quarter of the index's CPU in the cluster is the kernel clearing new pages of the page cache. It is far slower than clearing
  memory should be, probably because the host must first supply them.
- Sorting a probe's queries saves about a seventh. Prefetching filter lines in bursts changed nothing, and spreading the
  buckets' prefetches among the unpacking made present ids 40 to 60% slower.
- Only reasoned: one table in memory from every key to its run would make a probe one miss, but each process would have to build
  it at start-up, which an embedded command cannot afford.

## The layout of 0.4.0

A claim's key puts it in one of 32 **slots**, which a zone's machines share. Each machine's part is a **shard**.

A shard hashes the newest claims into a **table** in memory. A full table becomes an immutable file, a **run**, and runs are
merged about four at a time. In a folder, a table is full at a million claims or 1,024 segments. On a node it grows with the
index, from 4 to 16 million claims. A restart reads only the table's segments again. A merge of more than 32 million claims
is made a slot at a time, so it needs little spare room.

| part of a run | bytes | read by |
| --- | --- | --- |
| tags of ids | 3.3 a row | every probe of ids, one cache line in each run |
| entries of ids | 10.7 a row, or 12.8 where segments differ much in size | probes that find their tag, as one absent id in 3,000 does |
| filter and directory of values | 3.3 a scattered value | every probe of values |
| packed values | 10 a scattered value, or 18 for 64 neighbours | probes that pass the filter |

A run keeps 86 bits of each id's keyed hash. So the chance that it takes an absent id for one of 800 million others is one in
10¹⁷, and it stays under one in 10¹⁵ up to 77 billion. Calls about the values of an id, such as `attach`, rest on that alone.
`get`, imports, removals and merges of rows also read the stored id, and refuse a row that is taken for another.

**Twins** are segments that make the same claims, as the copies of a rerun do. The index keeps the claims of one, and only the
numbers of the others. A probe returns those numbers beside its matches, and the engine looks only at the twins that the commit holds.

Runs are read through the page cache. Every probe needs the tags and filters, which are under a quarter of the index. If only they
fit, importing new rows hardly touches the disk, and finding a row that exists costs one read. Merges write at the disk's pace, so
they do not hold up the fsyncs of objects and the journal.

A probe that has no answer after 0.6 s also goes to the next zone. That stops while over a tenth of a shard's probes are
slow, so that overload does not feed itself; callers then wait for a shard that is alive but slow.

Every part of a run has checksums that are tested on each use, and anchors tie the runs to the log
that they were made from. A run that is damaged, lost in a power cut or of an older layout is deleted.

A machine that is added at the end of the cluster file takes an even share of its zone's slots, and no other slot moves. A shard
that lacks much of its slots copies their runs from other nodes, and reads the rest from the log. Meanwhile another zone answers.
