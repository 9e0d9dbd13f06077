# Older metadata was accepted, though its log or its parked refs were gone

**Found by** a model that tested mix-ups, in a folder and a cluster. 0.5.0 has it.

**How it showed.** Metadata from before a full collection was put back, and `accept-refs` said "Accepted". No pin could be read and nothing written, for good.
With over 50,000 refs, metadata of a few minutes ago was enough, with no collection.

**Cause.** To erase one entry, the collector replaces a whole block of the log, and parking replaces whole tables. It deleted the old ones at once, and the older metadata names only those.
`accept-refs` checked nothing, and made garbage of their successors, which the newer metadata needed.

**Fix.** What is replaced is kept for a week (`collect/replaced.py`), so older metadata reads. Only the last 4,096 objects are kept, since each has a key in the metadata.
A full collection that is [short of room](gc_fills_a_full_disk_with_kept_blocks.md) frees them all. If a block or table is gone even so, `accept-refs` refuses, and deletes nothing.

At first it refused every time. A model that tested this found that a folder with one table gone could then not be read at all, though `main` and the resident pins were sound: reads, `check` and `backup` all refuse a folder until it is accepted.
So it refuses once, as a restore in place does. The note has the call's id, or a retry after a lost answer would pass for the operator's repetition.

**Cost.** Up to 4,096 more keys and objects. One more scan in each round, and before each deletion. Under heavy parking the limit comes within hours.

| not built | why |
| --- | --- |
| Adopting a table's successor | It has refs from the future, and lacks those that were deleted since. |
| Adopting a block's successor | A block does not say which numbers it has, and its erased entries would pass for collected while older refs hold them. |

**Tests.** `tests/simulation/test_upkeep_of_older_refs.py`.
