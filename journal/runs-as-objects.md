# The index's runs are objects

**Problem.** On 13 machines with 290 million rows, all lost power and six came back empty, with all three holders of one share. No write landed for 84 s, since that share was computed from the whole log. That grows with the store.
The voters' [spares](spare-runs.md) covered only runs of small writes.

## The limits

A share of four has 3.5 bytes for each row of the store, and a link brings 300 MB/s. The log is read at about 4 million rows a second.

| a new holder, by arithmetic | 200 million rows | 800 million | 8 billion |
| --- | --- | --- | --- |
| Reads the log | 50 s | 200 s | 33 min |
| Copies its runs, and then answers | 2.3 s | 9 s | 93 s |
| Copies their tags, which every search of 2,500 ids reads all over | 0.5 s | 1.9 s | 19 s |
| Fetches one block of each run, for one id | Level | Level | Level |

So copying is not enough, and a holder must answer from what it has. A large write still needs all tags, so at 8 billion rows it needs more shares.

## The design

- **The first holder's keeper stores each run,** in objects of 4 MiB under one `root/` key. So the collector, `check`, repair and backups needed no change, and the index's loop does nothing more.
- **A record lists its objects as they are put,** each step under the fence of its own epoch. A lease would have held up the sweep for as long as a large run takes.
- **A new holder makes a sparse file,** and fetches its two ends. Before each search, a native pass marks the blocks of 8 KiB that it would read and that are absent. It takes up to three rounds: tags, spilled tags, entries. The search itself is unchanged.
- **The rest follows in the background,** tags first. Until a file is whole it is neither merged nor guided, and the holder does not count as whole for a move.
- **Holders that are all empty copy in turn,** for 15 s at most, and the later ones refuse meanwhile what they would have to fetch. The background waits for reads that searches need.
- **A helper reads a segment once for all shares,** two lists ahead. After a restart of all machines, every share lacks the same tail.
- **A table is saved after 10 s** if it has 64 segments or 262,144 claims, even when no more come. Before, a table of large writes stayed open until it had 4 to 16 million claims, which for four shares is 4 to 16 s of reading.
- **A share whose holders are all silent gets new ones after two rounds,** which enter the map at once.

Copying between holders is deleted with the spares. It cost one hop less, but was a second way to do the same.

## Measured

`benchmarks/index_recovery.py local`, on a quiet machine of 32 cores with one disk. All 13 nodes were killed 12 s after the load, six came back empty, and the others' files had left the page cache. The six had all holders of one share and of the old op ids.
The write has 5,000 old rows from all over the store, and 5,000 new. Seconds from the start, in three runs:

| rows | branch | old op id | scan of a pin | look-up of 500 | write and merge |
| --- | --- | --- | --- | --- | --- |
| 20 million | 2.8, 3.4, 2.9 | 3.0, 3.2, 3.1 | 4.0, 3.8, 3.4 | 4.5, 4.8, 4.1 | 5.1, 5.3, 4.3 |
| 200 million | 3.3, 3.4, 4.0 | 3.2, 2.9, 3.4 | 4.6, 4.1, 4.9 | 11.6, 8.2, 11.5 | 12.9, 9.5, 12.6 |

That is within the aim of 15 s, but **not level:** 2.5 times, where the aim was 1.5. The tail was empty in these runs, and there were no values. A fault at a high rate adds up to 10 s of writes to read.

On 13 separate machines with 1.1 billion rows, six emptied machines had all holders of two shares, of 3.9 GB each. In one run, an old op id took 9 s, a scan 11 and a branch 13. **A look-up took 43 s and a write 45,** so there the aim is missed by three times. The tail had been read by 12 s, and every answer was right.

We did not profile that wait. From the code, there are three suspects:

- With six fragments lost, a span whose piece is gone costs seven reads of its size, and a long one the whole object. So an object is now read whole once a twentieth of it is needed. **That came after these runs, and was not timed.**
- A small search waits behind a large one's reads, which are all tags: 0.8 GB there.
- One process receives and decodes all of it. The three holders could each take a third of the slots.

Before holders took turns, and with blocks of 32 KiB, seven nodes on eight shared cores took 7.2 s at 20 million rows, and 15.8, 17.5 and 18.5 at 200 million. Each of three holders had fetched 500 MB by then. Those changes, and the helpers', were not timed one by one.

## Why no "absent" is wrong

| danger | answer |
| --- | --- |
| A block that has not come | It is fetched first. If that were missed, the zeros fail the run's own checksums: a planted fault shows it. |
| Half stored | Nobody reads a record until it lists every part. |
| Damaged, or of another log | Blocks have checksums, and a run's checkpoints are tested against the log. The record is dropped, and a holder stores its own. |
| The store was put back to before a collection | The record is written first, then the run's holes are tested, and each later step is guarded by the record. So refs that have the record have those erasures, and a new holder reads no old block of the log. |
| A restored backup | Its records and its log are of one instant. |
| Another division into shares | A run says which slots it has, and any shard uses any run for those. |
| Two builders | Both runs are facts. One is dropped only under a guard on those that cover it. Each storing has its own salt, so no retired name is listed again. |
| `check` finds a copy wrong | The shard deletes its files and then all records of its slots. A keeper writes its record and then looks for the file again. |

## Not chosen

| | why |
| --- | --- |
| A remote read for each line that a search needs | A cycle seeks 2,500 ids in each of 10 to 50 runs. |
| Whole objects for blocks | 2,500 old rows in one large run would fetch all of it. |
| Finding absent blocks by page faults | One round trip for each. |
| Storing only unmerged runs | Runs of a million claims are merged 32 at a time, so little is saved, and 8 billion rows would be 500 runs or more in each share. |

## Found on the way

A question failed though some holder was up at every moment: one was down when it was asked, and the other died while it was slow. A question that fails after a wait now goes round once more.
