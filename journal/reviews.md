# Reviews of large branches

**Problem.** `diff` gave 3,059 records for a branch with nine changes, and a read token could not try a merge.
[The unreleased design](unreleased/reviews.md) runs the real merge on a scratch engine, and is kept. But it refused a merge that stores over 320 MiB anew, and listed the first changes, which all come from one segment.

| option for a large merge | why not, or why |
| --- | --- |
| Drop the added segments, and only count | The merge reads its own rows back to place the keys, so the counts would be guesses. |
| Rehearse a sample of the segments | Conflicts and counts would be estimates. |
| **Spill the added objects to a temporary file** | Chosen. Counts and conflicts stay exact. Only the claims stay in memory, at 24 bytes each. |

These were reasoned, and only the last was built. A merge that settles 90,000 embeddings of 4 KB spilled 367 MiB, and was reviewed in 5.5 s, in one run on a folder in memory and two busy cores.

A sample compares parts in a seeded random order, four requests' worth, and then takes from each key and kind of change in turn. So one removal among 5,000 new rows is shown. Beyond a million cells, a rare kind can be missed.

The scratch engine now reads the archive through the real one. The archive can grow past the scratch log's end, where numbers mean other segments.

Plain `diff` is unchanged: the unreleased work gave it both values too, which reads every differing row.

**Left.** A merge that stores over 8 GiB or about 11 million claims anew is refused. Segments that it takes as they are count toward neither.
