# A native module, or NumPy

**Problem.** C needs a compiler or a wheel for each platform. `_native.c` hashes ids, and `index/native/` builds, merges
and probes the index's runs. Could NumPy and libraries do? The figures here are for the runs of commit `200b950`, which took
300 lines of C. `index-layout.md` has today's.

**Built.** `experiments/numpy_index.py` has two NumPy indexes. `directory` has that native design, with buckets, filters
and a check for damage on every use. `searchsorted` has plain sorted runs, with no filter and no check. Both sort their
queries and merge in pieces that fit the cache. All three hold runs in memory, and merge them at the same moments.

**Measured.** ms of CPU for 10,000 ids, one run each on a heavily shared machine. Taking in is a mean, merges included.
Probes are medians.

| claims (runs) | design | take in | probe, absent | probe, present |
| --- | --- | --- | --- | --- |
| 10M (8) | native | 1.64 | 1.39 | 2.84 |
| | NumPy, directory | 4.49 | 3.09 | 6.44 |
| | NumPy, searchsorted | 2.14 | 13.4 | 13.9 |
| 60M (11) | native | 2.00 | 2.34 | 3.82 |
| | NumPy, directory | 5.16 | 4.50 | 7.87 |
| | NumPy, searchsorted | 2.58 | 37.3 | 38.6 |

| hash, 128 bits | 10,000 ids | one id |
| --- | --- | --- |
| native SipHash | 0.29 | 0.01 |
| xxh3 for each id, which is not a keyed hash that resists chosen collisions | 1.24 | |
| SipHash in NumPy, only for ids that all have 32 bytes | 1.54 | 0.50 |
| keyed BLAKE2b for each id | 6.14 | |

**NumPy is not far behind.** With the same design it takes 2 to 2.7 times the CPU, not ten times. Merging without checks
is about as good as native. The design matters more than the language: filters and a directory beat a binary search by
five to eight times at 60M. Hashing alone would not justify C either, as it saves about 1 ms a write.

**Chosen: native.** Each of three zones takes in every segment, so at 60M an import's hash, probe and upkeep add up to
8.6 ms against 21.5 ms. The rest of an embedded cycle is about 20 ms, so that is a large share. The C also releases the
interpreter lock for a whole merge, where NumPy takes it back between steps and so competes with the probes; that was
not measured.

**Tuning the native runs.** `benchmarks/index_runs.py`, which uses the real shard and its files, at 60M claims:

| variant | take in | probe, absent | probe, present |
| --- | --- | --- | --- |
| no filters, fan-in 5 | 3.38 | 5.00 | 5.47 |
| filters, fan-in 5 | 3.78 | 1.12 | 2.91 |
| filters, fan-in 8 | 3.18 | 2.17 | 3.69 |

Fan-in 8 is kept. It probes more runs, but writes less, and every zone writes where only one probes.
