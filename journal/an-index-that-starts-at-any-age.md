# What the index kept for each segment

**Problem.** We read the index for what grows with the number of segments. At ten billion, these would each have stopped it. None was run at such a size: the figures are arithmetic.

| what | before | now |
| --- | --- | --- |
| Checkpoints, in memory and hashed at a start | 8 bytes a segment in each slot's file: 2.6 TB | The newest 8,192 of each file |
| Possible holders of twins, likewise | 24 bytes for each segment of 16 positions or more | The newest 16,384 of each file, and those that have twins |
| Arrays by number, once any twin exists | 9 bytes a segment: 90 GB | A filter of 4 MB |
| Blocks of the log read at a start | Each that has a collected segment, once for each slot's file | One for each file, and one for the witness |

**Holes.** A run leaves out collected segments, and a store that is [put back](bugs/index_keeps_collected_holes_after_store_is_put_back.md) has them again. So each hole was looked up at each start.

| option | why not |
| --- | --- |
| Test only the newest hole | Another timeline may have erased that one, and not the rest. |
| Never leave a segment out | An index that is rebuilt has holes anyway. |
| Each run vouches for those before it | A merged run would wait for two more tables. |
| **A witness: a file that names runs, and 64 segments that were logged after their holes were erased** | Chosen. A log with one of those segments has gone through the same erasures. |

Holes are tested once more before the witness is written, since the store may go back under a process that stays open. So a merge reads the blocks with its holes twice.
A run with no witness, such as a copied one, is tested in full, but once for all slots.

**The price.** The first exact rerun of a job that has left the roster adds its claims again. A file whose newest 8,192 segments are all collected is made again.

**What still grows.** Twins take 16 bytes each for each slot's file. A merge reads the log over all its segments, and holds a few bytes for each while it runs. A file's holes are read whole when they are needed.
