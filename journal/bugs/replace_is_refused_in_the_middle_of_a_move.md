# A machine that dies during a move cannot be replaced

A model that tested the changes of machines found it before 0.8.0. Release 0.7.0 accepts the command.

**The promise.** `cluster replace` gives a dead node's place to an empty one, and a change is refused for lack of room only if it would leave under a tenth of a disk free.

**How it shows.** The disks are two thirds full.

- Five nodes grow to seven, and node4 and node5 die during the move, which stops for lack of room. `replace node4` says to replace node5 first, and `replace node5` says to replace node4 first.
- One of six nodes retires, and one other dies. The move stops. `replace` says that there is no room on node1 to node4, though the retirement passed the same guard, and the replacement changes none of their shares.

**The cause.** `objection` in `cluster/map/safety.py` weighs the whole way from the oldest layout, so it holds a move that is already under way against the change that would let it end. And `overfilled` in `room.py` takes all that a disk holds now for its share in the oldest layout, so it counts what has already moved twice. The steward asks the same function before it admits a successor or calls a machine dead.

[The script](scripts/replace_is_refused_in_the_middle_of_a_move.py) has both stories.

**Fixed.** The guard now weighs only the room that a change takes itself. In the first story both replacements are then accepted, and the move ends. The second was not run again.
