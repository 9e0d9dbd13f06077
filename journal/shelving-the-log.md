# Shelving the log

**Problem.** Each block of 512 segments left a key of 350 bytes in the metadata map, and each backup read them all in one answer. These figures are arithmetic:

| merges | keys before | their values | keys now |
| --- | --- | --- | --- |
| a billion | 2 million | 0.7 GB | 1,900 shelves, and up to 2,048 blocks |
| ten billion | 20 million | 7 GB | 19,000 shelves, and the same: under 3 MB |

**Options.**
- The archive. Its keys are written once, and blocks are replaced when an entry is erased. It is also found through the index, which is built from the log.
- Larger blocks. Erasing one entry would rewrite all of one.
- A sorted table, as for parked refs. It leaves one key, but its objects would need their own handling in sweeps, checks and backups.
- **Shelves.** The records of 1,024 blocks lie in one object, which a root names. Everything that keeps or copies roots then keeps those. Slots have one width and a checksum, so a scattered read costs one more small read.

A record in the map overrides its shelf's. So `erase` writes what it always did, and a later round shelves it again. A stretch's keys leave in the transaction that names the shelf, under the guard of every edit of the log.
A backup opens a shelf only if its record, or a key in its stretch, differs between two instants. A collection opens one only if its blocks may be of an epoch that it lists.

This was built on 0.7.0, where the figures below were taken, and ported to format 6.

In the simulator a shelf has two blocks, so every longer story crosses several. That showed at once that a read which spanned shelved and resident blocks got them out of order. No real store has been aged to its first shelf, at a million segments. One of 0.6.0 was padded to that with erased entries, and then collected, backed up and restored. Its shelf had 335 kB. Three local nodes with 20,000 merges and shelves of four blocks were collected, backed up and checked, with no finding.

## What else grew

- **A first backup and a restore** held each name as text, and two or three times more as a hash. Those sets now go to a temporary file beyond 32 MB, about 80 bytes an object in all. Memory still has a bit for each segment, a few extents for each epoch, each erased number and each entry of the archive.
- **The first collection after a restart** listed every epoch, and freed nothing new until it had. Each now lists the newest million entries that are in doubt, and calls for another after its usual rest. The total is the same. If machines restart more often than that gets through, only the patrol and `check` come to the oldest epochs.
