# `gc`, slow puts and repair still waited for a disk that hangs on reads

**Found by** a model that tested [the fix for such disks](a_disk_that_hangs_only_on_reads.md). It showed the first on real nodes, and read the other two, which a simulation confirmed. Nothing was lost.

| what waited for the call's 300 s | cause | fix |
| --- | --- | --- |
| `gc`, begun while a second node restarted | That node's call failed at once and was never made again, so only the hung one could make a majority. | While a majority is lacking and a first call is unanswered, nodes that failed are asked again each second. A listing without a majority is still partial. |
| A put that took over 1 s | It asked its own holders to confirm, and no others. | After 5 s all nodes are asked too. Those with a good copy, if they are a majority of zones, are then confirmed as holders are. |
| Repair and catching up | The names of a batch belong to one source until it answers. | A source has 15 s, or ten times as long as its last answer took. That doubles each time it runs out, so slow disks are still read. |

**Cost.** The first such put takes 20 s more, and later ones 5 s. A source that suddenly needs over 15 s for an answer is asked for it again.

**Tests.** `tests/simulation/test_hung_reads.py`.
