# Light pages, and claims that are not stored

**Problem.** A cycle stored 2.4 MB in three copies, and sent 680 kB to a front. An imported row took 108 bytes: 90 of Arrow
batches and 18 of claims. Only 56 of those are random. A scattered value took 8 bytes and its claim 17.

## Pages

| option, for 10,000 rows | bytes a row | ms to write | |
| --- | --- | --- | --- |
| Arrow batches | 90 | | |
| LZ4 | 87 | 0.6 | An earlier prototype's figures. Hex does not repeat. |
| Zstandard 1 | 63 | 1.4 | The same. A page must be expanded whole to read one value. |
| **Light pages** | **57** | 0.15 | Any value is read in place. |

A page takes the first form that suits it: codes, edits of the value before, hex, or plain. An attempt gives up after about 64
values if it is not on course, so random data costs little. Columns with nulls, lists and booleans stay Arrow batches.

The best of 100 on one core, for 10,000 values. Reading is `assemble`, from memory.

| column | form | kB, before and after | µs to write | µs to read, before and after |
| --- | --- | --- | --- | --- |
| hex ids | hex | 361, 160 | 48 | 15, 23 |
| ids that are paths, in order | edits | about 550, 57 | 107 | about 20, 89 |
| 8 languages | coded | 60, 5 | 40 | 6, 14 |
| 4 sample rates | coded | 40, 2.5 | 40 | 6, 11 |
| 32-byte payloads | even | 361, 320 | 17 | 15, 16 to 31 |

A page of edits starts afresh every 32 values. That costs 1.6 bytes a row, and keeps a shuffled read from decoding half a page
for each value. Paths in random order were not measured: they share only their first and last bytes.

A warm scan of 3 million rows in a folder, in ms of CPU for a million, the best of 15 in each of two runs: 24 and 30 before, and
21 and 24 after, with hex ids. **With paths it is slower:** 31 and 32 before, and 35 and 40 after.

## Claims

A row's claim is a hash of its id, so the index hashes the id column again. Values store their words, in 2 bytes for a scattered
one. The log's entry keeps the checksums of the claims, so a shard still checks what it is told and what it works out.

The price is CPU. Working claims out was 24% of the index role, or 1.9 ms a cycle in three copies, of which 10 points were
reads that stored claims need too. So about 1 ms buys 0.4 MB. Hashing eight ids at once took 10,000 from 256 µs to 78, which keeps it that low.
A shard that holds part of a zone and rebuilds must now read and hash every id, where it read only its own slots.

## On the wire

We meant the client to encode and the front to store the body as sent. Then the front would have had to prove that each page is
the one that it would have written, or equal content would have had two hashes. Writing the pages again costs 0.15 ms, about what
the proof would. So a request of up to 4 MB carries light columns, which the front expands and then treats as any others. They
may grow eightfold at most, and the front's gate counts them at that size. A cycle sends 405 kB. On loopback that is a small loss:
expanding is 3% of a front, and the client takes about 0.2 ms more. It is for networks, where we have yet to measure it.

## Result

Three nodes, `hedgerow bench --rows 3000000 --saturate 96`, by `du`, in kB a cycle.

| | objects | index | refs | all |
| --- | --- | --- | --- | --- |
| 0.3.0 | 1,965 | 426 | 9 | 2,400 |
| now, five runs | 1,074 to 1,088 | 303 to 333 | 7 | about 1,400 |

The target was 1,300. About 990 of the objects' bytes are segments, nearly all random. The benchmark's own figure varies from 1,340 to
1,600 in runs this short, and was 1,200 in one run with paths.

## Wrong guesses

- The first loop that read hex digits took 1 ms, more than all the rest: the compiler would not vectorise a test and a conversion
  together. As two loops it takes 0.05.
- Edits are slow to read, and we blamed the branches of short copies. Copies of a fixed size made no difference.
- Sizes on disk had stood for sizes in memory in five places. A coded page can be a thousand times smaller, so entries now have both.
