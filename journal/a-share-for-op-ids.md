# A share of the index for op ids

**Problem.** Every operation asks whether its op id is in the archive, and a cycle has four. They were claims like any id, so:

- A branch or a delete waited for whichever share its op id fell in. After a loss of power no branch could be made for 80 s, while one share of ids was computed again.
- An op id rode in a batch with writes, and waited until the share had the newest claims of all fronts. With [rounds](the-index-by-rounds.md) it would have cut every round short, or waited for it.
- By arithmetic, op ids outweigh the lab's rows by day 66. At the target they take 590 GB a year, beside 112 for ids, and every write's search would read past their tags.

## The limits

At the target 1,400 op ids a second are sought among 44 billion, and nearly none is found. A filter of 10 bits for each would take 55 GB, so no filter of them all is small. The least without one is one read from a disk for each, which any SSD allows.
So the filter must be something that can be left on the disk when it outgrows memory.

## Options

| | verdict |
| --- | --- |
| The sorted tables that hold parked refs, built by the collector | They merge a key at a time in Python, in leaves of 512. A merge of billions could not be resumed, and every leaf is an object on all machines. |
| New tables as objects, read through any process's cache | No placement and no local disk. But once the filters outgrow memory, each op id costs a call for each large table: by estimate a third to all of a core, on one loop. |
| A log of the archive's own, which numbers its segments densely | The cheapest to follow. It needs new keys, which backups and restores must keep in step with the log. |
| **A shard of the same log, in which all other segments make no claims** | Chosen. A run already is a table sorted by hash, whose tags are a filter of 2.9 bytes that the page cache may drop. Merging, checksums, [storing as objects](runs-as-objects.md) and moves come with it. |

None of the others was built.

The share lies on the holders of slot 0, and its first holder is that share's second, whose loop is otherwise idle. It has no guides, so its memory does not grow but in the page cache. Runs merge four at a time, and an op id reads a line of tags in each.
A store that has archived nothing has no such share. A busy front gathers the op ids of a beat into one probe.

## Handing over

A store of 0.8.0 has its op ids in the other shares, and the new one must first read the whole log. Meanwhile the others must answer, and so must go on taking new op ids.

1. When the new share's stored runs cover the archive, a holder sets the key `archive-apart`.
2. A collector that has read the key marks its new segments, and the other shares pass over those.
3. A front that finds the key absent, after it has read how far the archive goes, asks the other shares. Otherwise it asks the new one, which has every archived key.

Our first design had the shares read the key, and pass over all segments after a number in it. But then a run depends on more than the log: if the metadata went back to before the key, a run that had passed over a segment would still agree with the log. A mark in the entry cannot be there without the key.

A run of this share would give wrong answers in any other. So its log gives the other segments new names, and the checkpoints of the two kinds disagree.

`tests/index/test_archive_share.py` replays all op ids during a slow hand-over and under random faults, and catches a collector that marks too soon. Once, by hand, three real nodes of 0.8.0 archived 1,050 op ids and were upgraded. Each replay got its first answer, also after every `index/` was deleted.

## What is left

- A folder keeps op ids among its ids.
- A store of 0.8.0 keeps those that it had, in both places.
- Its gain was not timed, and neither was a share of many op ids.
- A move waits only for the ids of the first share. So if no runs could be stored, as on full disks, new holders read the whole log while operations wait.
- All three holders read every entry of the log, to find one archived segment in thousands.
