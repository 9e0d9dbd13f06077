# Testing the final fixes

A model tried the last fixes of cuts, resumes, addresses and buckets. Its finds are in `bugs/`.

## What held

- Of 5,624 orders of up to four edits, corrections and reverts, none without a revert exported a redacted name, here or after a copy.
- The guide's loaders resumed exactly under Lightning, on one rank.
- Ten imports of Parquet from a mock bucket were read, or refused as Delta Lake, as is due.
- Founders with no name served after one exchange or rotation of their addresses.

## Seen, and left

- A name that is redacted on one side of a cut is exported if its redaction on the other is reverted, and that side is then corrected otherwise.
- A plain loader beside a `StatefulDataLoader` of `Batches` with no `seek` is refused a resume inside an epoch. 0.7.0 resumed it, though its guide asked for a `seek`.
- With a checkpoint of 0.7.0, a shuffling `StatefulDataLoader` beside a plain loader gets another order in the next epoch. 0.7.0 refused that inside an epoch.
- Five copies of 5,624 cuts with mixed edits took about a minute on busy cores.

## Not tried

Several ranks, merges of edited cuts, Iceberg in a bucket, and a copied folder at an exchanged address.
