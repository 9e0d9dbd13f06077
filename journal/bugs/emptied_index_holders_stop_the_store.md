# Recomputing the index swamped every holder

**Found by** a model that tested overload.

**How it showed.** All nodes were killed in a move, and one share's three holders came back empty. With 360,000 objects in one epoch, nothing was served in the 315 s watched.

**Cause.** Each late read asked every node, each answer read the epoch's whole catalog, and abandoned questions still ran. Holders also repeated the work of any helper that took over 2 s.

**Fix.** See [the decision](../swamped-holders.md). The store then recovered by itself, but in a time that grew with the count of writes. [Spare runs](../spare-runs.md) ended that.

**Cost.** Up to 64 MiB in each `blobs` process. A question may wait up to 1 s for another's look.

**Test.** `tests/simulation/test_swamped_holders.py`, `tests/simulation/test_haste.py`, `tests/cluster/replicas/test_abandoned_calls.py`, `tests/index/test_holders.py` and `tests/index/test_spares.py`. The storms missed it because their handlers take no time, and their epochs are tiny.
