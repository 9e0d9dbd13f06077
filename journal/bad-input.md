# Bad input

**What seeded fuzzing found** (`tests/fuzz/`, and 12,000 mutations for each of eight Arrow types):

- A string view with a negative length under a null is valid Arrow, and crashed a front inside Arrow's cast.
- Tar headers with good checksums and absurd sizes looped for ever or ran out of memory. Flipping bits never finds these.
- Huge positions and damaged addresses were reported as the node's failure, and unknown commits as worth a retry.

**What reading found.** Each column's expansion was limited, but not their sum; compressed streams were expanded on
trust; and a read could name any number of bytes. Data is now sized before anything expands it. Compression is refused,
since our client never uses it and pyarrow cannot limit what it decompresses.

**Not covered.** A schema built by hand whose fields share one long name. A large dictionary shared by thousands of
chunks, which costs time but not memory. Parquet pages that expand hugely. `Sync` messages were not fuzzed. An index file
cut short in the middle of a probe still kills its process; one cut between probes is rebuilt.

## Imports that stored wrong rows

**Found.** With exit status 0: zeros in a tar passed for its end, NUL runs fused CSV rows, floats overflowed to infinity,
nested booleans became numbers, and byte-order marks entered ids. The same flaws were in tarred NeMo, Shar, Kaldi, text
members, `--type float` and JSON's `1e999`. Objects with a new key in each row took quadratic memory.

**Why the fuzzers missed it.** They asked only that nothing crash, and never compared the rows with the clean corpus's.
They changed a few bytes of two-row files, and imported onto empty branches, which have no narrow types. A new one zeroes
1 KiB or more of 400 rows, and requires a report and no changed row.

| choice | rejected | why |
| --- | --- | --- |
| Report joined tars | Read on after a proper end | Twelve small members with one 4 KiB hole are byte for byte two joined tars. |
| Under 11,264 zeros end a tar | Any power of two that divides the size, for `tar -b` | It passes a zeroed tail whenever the size happens to be round. |
| Leave out a line with NULs | Refuse the file | One stray NUL would block a corpus, and a folder skips a `.json` that is refused. |
| 1,024 nested keys | 4,096, as for columns | 4,000 keys in 4,000 rows took 25 s; 1,000 take 2.7 s. 20,000 are refused in 0.8 s, and took over 5 GB. |
| Try the branch's type and `float64` in the first pass | A pass of its own | That reads every manifest a third time. |

**Cost.** The machine's load was near 100 on 32 cores, so times vary more than they differ. Instructions were counted by
cachegrind on 20,000 rows or 4,000 members, less those of an import of a row or two.

| input | seconds before | after | instructions |
| --- | --- | --- | --- |
| CSV, 500,000 rows | 4.8, 5.3, 5.2 | 6.3, 5.4, 4.7 | +2.3% |
| JSON Lines, 500,000 rows | 5.3, 5.4, 5.2 | 6.1, 6.5, 4.9 | +3.2% |
| Tar, 20,000 members | 2.3, 1.8, 1.7 | 1.9, 1.8, 2.1 | +0.5% |

JSON with an object and 16 floats in each row cost 16% more instructions. Checking values in the first pass only, and
with `groupby`, brought that to 11%, and flat JSON to 1.1%. The check is 4% of the CPU time of 500,000 such nested rows.
