# A leader that was cut from the other nodes' objects stalled trunks

**Found by** a model that ran clusters under faults. 0.5.0 has it too.

**How it showed.** With five nodes, the leader's packets to the others' object ports were dropped. Trunks stopped for 5 to 8 s at a time.

**Cause.** The leader's queue tried every way to a pack, each until a ping was missed, before its caller could turn to another home. The next merge went there again. Only a queue that was cut from a bucket refused at once.

**Fix.** [A queue that is cut off declines](../cut-links.md), and lets go of the callers that wait for it. The longest gap is now 1.4 s.

**Cost.** While the objects of most zones are silent to every node, a small merge no longer lands from a queue's cache.

**Tests.** In `tests/simulation/test_cut_links.py`, those of a home or a process that is cut off.
