# Twins: one set of claims for many copies

**Problem.** Every copy of a batch put its claims in the index, whether it was kept, abandoned or changed nothing. A probe then
returned every copy's. After 300 reruns a `get` of the batch took 149 ms in place of 3, and still 153 after a collection and 12
million more rows, because a large run is seldom merged again.

**Chosen.** Segments with equal `claims_hash` are twins. The first that a shard meets is the *holder*, and keeps its claims. A later
one is a pair of numbers, and its claims are not even fetched. A probe returns the pairs beside the matches. The engine reads the
twins' states, and copies the matches only to those that are live, have a wanted key, and are not overlaid by a higher whole twin.

| in a folder, ms | before (`1621950`) | after |
| --- | --- | --- |
| `get` of 10,000 ids: no copies, 100 abandoned, 1,000 abandoned | 2, 16, not reached in 130 s | 2, 2, 2 |
| the merge of one more copy, likewise | 9, 33, not reached | 12, 13, 9 |
| `get` after 300 reruns; the rerun itself | 149; 446 | 2; 21 |
| the 10th and the 400th replace of 2,000 values | 11, 41 | 21, 19 |
| a scan after those 400; their merge into an old branch | 26; 5,007 | 1.6; 540 |

Single runs, on a machine with more busy threads than cores. Changes to merging lie between the two columns too. In medians of 200
alternating calls, that `get` takes 2.0 ms of CPU with no twin, 2.4 with 300 and 2.5 with 1,000. An attach takes 8.6, 9.3 and 9.4.

A twin is not free: its state is read, and a write looks at its entry to see whether it is a rival. That is about 3 µs each. The
1,600th replace of the same values takes 16 ms of CPU, and the 30th 11. Reruns that are cut at other boundaries are no twins, and
cost their claims as before.

## Who holds the claims

That two segments are twins is a fact about the log. Which of them is the holder is not: a shard that is rebuilt after the first was
collected takes the second. Processes share a folder, so one chain can have files from before and after that. The twin's file would
then point at claims that no file has, and rows would vanish. These were weighed, and only the last was built:

| | why not |
| --- | --- |
| The log names the holder, and the collector keeps it for its twins. | The sequencer needs every hash ever, and a dead batch's audio stays. |
| Twins only within one file. | A rerun of an old job adds all its claims until it is merged with the oldest run. |
| One catalogue for a shard, beside the runs. | Two processes can write different catalogues for the same files. |
| **Each file lists its holders and its twins.** | Chosen. A file whose holder is not in the chain counts as damaged, and is made again. |

So a wrong guess about a holder costs a re-read and never an answer. A merge keeps a collected holder's claims while a twin needs
them. Slots and shards may disagree about the holder, so the engine removes duplicates in the rare answer whose families overlap.

The list costs 24 bytes a segment in each file, so segments of under 16 positions are left out. So, now, are [old ones](an-index-that-starts-at-any-age.md).
