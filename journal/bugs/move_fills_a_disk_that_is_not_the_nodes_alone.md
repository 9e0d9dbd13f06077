# A move fills a disk that is not the node's alone, and writes stop

**Found by** a model that tested the operator's tools before 0.8.0.

**Promise.** A change of machines is refused if it would leave under a tenth of a disk free, and the cluster serves throughout.

**It shows** in two ways, with no fault. In both the change is accepted, the move stops at "take no more", and writes of audio are `Unavailable`.

- A cluster on one machine, with 150 MB on a disk of 400, grows from one node to three.
- One of four nodes retires. Each has its own disk of 400 MiB, on which other files leave 60 free.

**Cause.** `overfilled` in `cluster/map/room.py` gives each node all the free room of a disk that several share. And `Room.spare_bytes` keeps back a tenth of what is stored and free, while a node refuses objects at `reserve_bytes` of the whole disk, which can be more. `rooms_of` then lets a move take the last room that writes have.

**Fix.** Nodes say which file system they are on, and the guard adds up what all those on one gain and drop. It leaves the larger of a tenth and the node's reserve.

**Test.** `tests/cluster/map/test_safety.py` and `tests/simulation/test_commands.py`. [The script](scripts/move_fills_a_disk_that_is_not_the_nodes_alone.py) first showed it.
