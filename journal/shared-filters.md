# A filter is evaluated once, in parts that any process may claim

**Problem.** Every rank read the filter's columns for the whole pin. One shard of 64, at 5 million rows, took 35 times an unfiltered one, and
at 800 million rows each rank would move 13 GB. `Batches` had the same shape of cost at the end of an epoch: 11 s for each worker at 20 million rows.

## Where the result lives

| option | result |
| --- | --- |
| A client evaluates it and deposits the bits | Any token that may read could give every other rank wrong rows. Not built. |
| One node evaluates it all | One core would take 30 s at 800 million rows, at the measured 0.7 s for 20 million. Not built. |
| Stored as objects | A read would write, in a folder that may be read-only, and the collector would have to know. Not built. |
| A board of parts, as a cache (chosen) | Whoever is asked for a part claims it, works it out and posts it. |

A part is a span of 262,144 rows, with a tally. A rank needs every tally, which is 3,052 numbers at 800 million rows, and the bits of only the spans
that it reads. Clients ask for unknown parts in random order, so a crowd divides the work with no scheduler. A claim lapses after 5 s, and a board that is
lost or unreachable costs only the work. An epoch's spills are a second question to the same board: 10.8 s for a folder's first reader, and 1 ms for the next.

## What travels

Arrow's own serialisation would have been free, but a node would hand a stranger's options to C++, and its bytes could change with a release, and a pin's fingerprint with them.
So a filter is a flat list of steps, over functions that cannot make a value grow. The client checks that the steps give back an equal expression, and otherwise evaluates it as before.

A list of harmless functions was not enough. Of 97,500 random programs, 53 killed the process inside Arrow 27, and each one that we looked at had a null `large_binary` constant.
Typed nulls are now refused, and 180,000 more programs, a third of them well typed, found nothing. Arrow still runs in the node's own process.

## The last factor of three

Sharing alone left a filtered shard at 5 to 7 times an unfiltered one. We guessed round trips, but it was taking 39,000 alternate rows by position:

| reading a shard's passing rows | time, where 78,000 whole rows take 0.7 to 1 ms |
| --- | --- |
| By position | 7.4 ms, half of it sorting what was sorted |
| Without those sorts | 4.0 ms |
| Sending the bits, reading the stretch and filtering it on the node (chosen for small rows, if over one in 16 passes) | 1.3 to 1.6 ms |

## Queries

- `pyarrow.dataset.Scanner.from_batches` reads on in the background after DuckDB has reached a `limit`. It fetched all 330 MB for one row, and aborted the
  process at exit in three runs of three. Our own small scanner reads on demand, 32 rows first.
- `polars.scan_pyarrow_dataset` was one line, but gave wrong answers: Polars puts NaN above every number, Arrow does not, and Polars trusts the source. It also did not hand
  over a list of 1,000 ids. With an IO source, Polars tests the filter's columns itself, and we fetch the rows that pass.
- DuckDB pushes nothing into an Arrow stream, so `from run` cannot be made cheap without making a snapshot a pyarrow `Dataset`.
- DuckDB refuses a whole table for one float16 or 256-bit decimal, and Polars panics on the latter. Each is now shown the nearest type that holds the values. A test that DuckDB
  pushes down is made on the widened column, or else `h = 0.9` would depend on whether it was pushed.
- DuckDB renames the second of `Speaker` and `speaker`, and then reads the first for either name. Leaving one its name keeps that fault, so both are numbered.
  Rewriting the query's names would work only in our own command, and was not built.

## Values are fitted to columns

Arrow fits the column to the value. A stored float32 of 0.9 failed `>= 0.9` but passed `in [0.9]`, `in [0]` missed -0.0, and `n > 1e6` made float32 of `n` and raised.
One of our tests compared the store with Arrow, and so held the fault in place. Its successor compares 37 types with Python, DuckDB and Polars.

- Fitting comes after encoding, on whichever side evaluates. In the client's encoder it would have changed the fingerprints of pins. For the same reason new refusals are made at
  evaluation, after the replay. Two subsets made by 0.4.0, one from `"split" != "test"`, replayed with their ids. A folder's saved answers get a new name.
- Casting both sides to float64 is short, but is wrong for integers over 2^53. So exact types use whole numbers: `n < 1.5` becomes `n < 2`.
- NaN keeps Arrow's order, not that of DuckDB and Polars. Theirs would let a score that failed to compute pass `score > 0.9`, and change what released filters keep.

## What a filter may cost

We had believed that functions which are linear, and make nothing grow, bound a filter. But Arrow holds each left operand until its call ends, and RE2 is linear in the text
*times* the pattern. And a part was never stopped. One node, with payloads of 32 KB, on a machine that was busy with other work:

| | 8 MB before | after | 32 MB before | after |
| --- | --- | --- | --- | --- |
| 50 levels of casts: growth of the front | 405 MB | 45 MB | 1,631 MB | 86 MB |
| Its time | 1.5 s | 0.4 s | 5.4 s | 1.0 s |
| `lang == 'en'` beside two slow patterns | none in 8 s | 0.03 to 0.1 s | none in 8 s | 0.02 to 0.07 s |
| The front's load, 2 s after their clients left | 200% | under 1% | 200% | under 1% |

An ordinary filter of two terms pays a little. In a folder its median CPU time, in three runs, went from 48–57 ms to 54–71 ms at a million rows, and from 179–210 ms to 197–229 ms at four million.

| option | result |
| --- | --- |
| Limit depth and patterns alone | Any limit that allows real patterns still allows hours over enough audio. Not built. |
| A process for each filter, to be killed | It would also contain crashes, but copies every column, and a folder has no such process. Not built. |
| Slices sized by the time of the last | Easy rows followed by hard ones defeat it. Not built. |
| Slices sized by a worst case, from the filter and the rows' bytes (chosen) | A row is refused if it alone could take about 8 s or 256 MB of extra copies. |

Between slices a part ends if its callers have gone, and after 0.2 s it gives way to others, dropping the rows that it has read. Its place in the queue is set back by how long its
filter's parts have run. Our first estimate counted only stored bytes, and so missed a pattern on numbers cast to text.
Text had its own explosion: `in` uses its operand twice, so each level of `(x in [1]) in [1]` doubled the expression in the client.

Still open: one row cannot be interrupted, so two filters just under the limit can delay others by seconds. And each new slow filter gets its first turn like any other.
