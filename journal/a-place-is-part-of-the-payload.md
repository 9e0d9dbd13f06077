# A place is part of the payload

## The problem

Rows of a whole recording share its payload. One that was moved to another stretch kept the keys of the old one, and `enrich` found nothing to do.

## The choice

Keys already belong to an anchor, which is named by the payload. That name now covers the start, the length and the channels. Corrections, merges, reverts and hidden keys needed no other change, and no digest has that name.

- The three `payload_` columns alone were not enough. The importer's usual row has a start, and its length in `duration` or `end`. The length that results is compared, to the microsecond, so stating it in another column is no move.
- Detaching the keys in the importer would have missed Python, and keys that arrive by a later merge.
- Naming rows one by one in Python took a correction of 200,000 placed rows from 3.2 s of CPU to 5.9 s. With Arrow's kernels it took 4.1 s, beside 2.7 s, on a busy machine. Rows with no place pay nothing.

## Earlier stores

Their anchors are renamed as they are read, by the place of the row at each address. So every row keeps the keys that it shows, also one that was moved.
Such a move left no anchor for the old place, and keys that a merge brought for it would have been dropped uncounted. They stay at the old row's address instead, count as suppressed, and return if the move is reverted.
