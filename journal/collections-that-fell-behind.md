# A full collection remembers its survivors

**Problem.** Beside 30 writers whose branches were all deleted by force, each `gc` took longer than the last, and so left more
garbage for the next. Timing its steps showed one that grew without end: finding doubts went from 0.1 s to 8.5 s in 13 collections,
while no other passed 3.2 s. It looked up `gone/PACK` in the archive for every pack that had ever been collected.
Deleting from the nodes' logs, which was the other suspect, stayed under 2 s.

| option | |
| --- | --- |
| Doubt only the packs that a listing shows | Unsafe: a pack on an absent node could be pinned after its segments had gone. |
| Store the surviving packs | 20 bytes for each, written again by every collection. |
| **Store a digest of each epoch's survivors** | Kept, and the only one built. An epoch whose marked packs have the same digest is skipped. |

A collection also made one call at a time, each behind every writer's. It now has eight under way. The two changes were measured
together. With etcd holding the refs, and 120 cycles a second, the last of a 150 s run took 17.8 s before and 6.5 s after.
[The manual](figures-by-feature.md#collecting-beside-writers) has the figures with the journal.

**Pruning** made one request for each branch, with two reads and a transaction, in series. A bulk delete with its own rules was
rejected, since those rules are subtle. Instead each delete runs as before on an engine that pools its calls. A failed group is halved until the
failed guard is alone. In a folder that took 10,000 branches from 37 s to 9.5 s. Python's cycle collector was then nearly half
of the time, and raising its threshold in the command gave 6 s.
