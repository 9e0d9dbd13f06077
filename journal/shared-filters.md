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
