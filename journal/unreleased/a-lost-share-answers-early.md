# A lost share of the index answers early

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

**Problem.** When all three holders of a share fail, new ones read the whole log. On 13 machines, with six disks emptied, that took 5 s for each 512 segments. And the pause grew with every value: by the rate below, a hundred keys on 800 million rows would stop the store for over 20 minutes.

## Reading the log

Helpers kept their work by share, so four shares read each segment four times. A holder gave up on a helper after 2 s. The logs suggest that slow reads made all of them give up, and that twelve holders then each read everything. Nothing was read while a holder hashed.

Now a helper keeps a segment's claims for all shares, and is given up on only if it is three times slower than half of the others. A holder has three lists on order, and [hashes nothing](holders-that-follow-in-bulk.md) until it is asked.

`benchmarks/index_rebuild.py`, a quarter of the slots, on three busy cores, one run each, before forerunners:

| seconds until it is whole | before | after |
| --- | --- | --- |
| 200 million rows | 7.3 | 4.5 |
| 100 million, with three scattered keys | 14.7 | 7.7 |

Its helpers draw claims at random, so it leaves out their reads and hashing. The case of emptied disks is simulated, and was not run again on separate machines.

## Forerunners

| option | verdict |
| --- | --- |
| Divide the lost share among all machines | Reasoned: three times as fast at most, at the same slope. |
| Keep runs as coded objects | Reasoned: 200 kB more for each cycle, and 125 GB to fetch. |
| A chain of runs for each producer | Reasoned: copying, twins and checkpoints would each need a second form. |
| **For a while, a second shard that takes all other segments for collected** | Built. Shards and files are unchanged. |

New holders of a share whose holders are all absent enter the map at once. One that is asked while it lacks over 40,000 segments, and half of the log, starts a forerunner for the ids. Up to three more follow, each with the producers that were written meanwhile.
What they cannot answer is called a crowd. The front then asks it alone, so its refusal spoils no other question.

| rows, and scattered keys on each | ids, s | an attach, s |
| --- | --- | --- |
| 800 million, none | 14 | |
| 400 million, 10 | 13 | 30 |
| 100 million, 100 | 14 | 31 |
| 800 million, 10, by arithmetic | 26 | 58 |
| 800 million, 100, by arithmetic | 110 | 230 |

Add 7 to 9 s to notice the failure. **So the pause still grows, by a second for each key where it was about twenty.** That is 12 µs for each entry of the log that is passed over, so it also grows with the store's age. Only a log with its own list of each kind would be level.

Until the share is whole, reads of other keys are refused. So is the merge of a commit that is over 2 s old, which must ask whether any segment is lost. Ids are read twice, so a store with no values is whole after 30 s.
