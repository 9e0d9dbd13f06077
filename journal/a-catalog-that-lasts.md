# A node's catalog outlasts a start

**Problem.** A starting keeper listed every object on its disk, and read every other node's whole feed. They then read all of its new one.
That is about 0.2 ms for each epoch and 1 µs for each object. A month of the lab has 86,000 epochs and 200 million objects.
And every scan, while it ran, looked at every epoch's folder.

| option | result |
| --- | --- |
| Compare a checksum for each epoch with the other nodes | Not built. It still visits every folder, and two machines of a large cluster share only some slots. |
| Keep the catalog, but test every folder's times at a start | Not built. We estimate that it would be 20 times quicker, and still grow: seconds for a month, and far more on a cold disk. |
| Keep files of names, with checkpoints of our own | Not built. The feed, the lists and the cursors must agree after a power cut, and a deletion rewrites a list. |
| One SQLite file, notes of changed epochs, and a patrol (chosen) | Level. |

The feed is now the catalog itself, in the order of its rows. So it names no copy that has gone, and is never compacted.

## Why each old fault is still caught

[Repair in batches](repair-in-batches.md) turned this down for the first two.

| fault | what catches it |
| --- | --- |
| An old disk brings back an old feed | Each start gives the feed a new id, and saves how far it agrees with the last 64. A follower's cursor is cut back to that, or to 0. |
| A spare takes a copy after it has saved its cursors, and is rolled back | A spare saves a cursor only as far as every other node has followed that feed. So a start reads again whatever some owner lacked. |
| The node's own disk is old, or lost power | Its cursors are as old as its objects. |
| A put into an old epoch | The writer makes sure of a durable note, `objects/changed/EPOCH`, before it answers. That is one `stat` a write, and one sync an epoch. |
| Only the objects, or only the catalog, are old or foreign | The keeper leaves a receipt among the notes, and a new one whenever it has seen a deletion. Unless the catalog's own is there, all is listed again. |
| Files were deleted or cut while it was down | The first scan patrols the newest 1,024 epochs, and goes on for as long as it finds changes. Later scans take the next 1,024. Any loss starts a new catalog. |
| The catalog is damaged | Names and cursors have checksums. Whoever finds a bad one removes the file. |

**The price.** A loss only in an older epoch is now found after the node is whole, at about 2,000 epochs a second by our estimate, as it would be on a running node.
Until then the catalog stops the node from denying the object. And with five zones, a restart still reads all that was written since some node went away.

## Results

Seconds until a killed node is whole, by `benchmarks/old_disks.py`: only the storage processes of three nodes, on three cores of a busy machine, in memory. Three runs each.
About 1.8 s is the wait that [wholeness](repair-and-wholeness.md) requires.

| objects | epochs | before | now | the keeper's CPU, s | its memory, MB |
| --- | --- | --- | --- | --- | --- |
| 30,000 | 1,000 | 1.9 to 2.0 | 2.0 to 2.1 | 0.5, now 0.4 | 42, now 40 |
| 900,000 | 30,000 | 7.2 to 10.5 | 2.0 to 2.2 | 7.0, now 0.4 | 100, now 40 |
| 3,000,000 | 1,000 | 3.7 to 7.0 | 1.8 to 2.0 | 3.5, now 0.4 | 105, now 40 |

A start of all three nodes is level too. The first start after an upgrade, a change of machines or a loss still lists everything.
[History, measured](history-measured.md) has whole nodes.

## Checks

`tests/simulation/test_restarts.py` has a story for each fault but the last. The stories of feeds, spares and notes also run with the cure taken out, and must fail.
The storms of `test_replicas.py` run again with no patrol, and with puts into any epoch.

**A fault on the way.** The tables were at first committed before the summary. A reader that came between took the file for damaged, and removed it.

Two short fault runs, on three and five nodes, had no violation under old and empty disks and damaged files. Real power cuts were not tried.
In one, a file of the catalog was cut short under the keeper, which died of SIGBUS, as SQLite maps its `-shm` file. The supervisor started another.

**And one found in review.** Until its patrol came by, a whole node still offered a copy that it had lost, and a node that was being refilled passed over it.
With five zones and the third owner down, a majority then denied the object. A follower now notes as wanted every offered copy that is neither given nor deleted.
