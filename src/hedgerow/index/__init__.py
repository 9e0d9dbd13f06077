"""The store-wide index of claims: for an id or a key, the segments that have something for it.

It is computed from the log, so losing it costs only time. Start at `interface`, then `shard`. New claims go into a
`table` in memory, which is saved as a sorted `run`. A `chain` of those covers the log, and `native` probes them.
A node leaves its runs unmerged for long, and keeps one filter of their ids: see `guides`.
"""
