# A move gives up no published data by itself

**The problem.** `cluster replace` [lost 35 of 50 pinned clips](bugs/replace_counts_an_emptied_node_as_holding_data.md) whose fragments lay on intact disks. A better guard is not enough, since a disk can fail just after any guard.

Only the choices were built. The other options fell by reasoning, so they have no numbers.

## The guard

| option | verdict |
| --- | --- |
| Count only whole nodes | After a power cut beside a dead machine, nobody is whole until that one is replaced. It never could be. |
| The same, with an option to override | Operators would learn to give it always. |
| Count every node that knows of no loss since it was last whole | Chosen. An old disk knows of none, so the move must catch that case. |

The first guard measured growth from the oldest layout. A model that tested it found that in mid-move it refused the very `replace` that would have freed the room. The second counted only what the last change adds, and [underestimated one that follows another](bugs/change_just_after_another_is_given_too_little_room.md).

## The move

| option | verdict |
| --- | --- |
| Wait for each listed object that cannot be read | Whole copies on a dead machine and an emptied one are in no list. And torn puts would hold a move until they are swept, up to 150 s. |
| Ask the operator whenever a machine was counted as empty | Every restart during a replacement on three machines would ask, with nothing lost. |
| Run `check` | It reads every byte, needs the index, and shares its saved place with the operator's. |
| Look for each published object by name | Chosen. Ledgers, op records and the log give the names, and no commit or audio is read. |

The first plan called this roll only if a keeper had noted a doubt. But an earlier move may have passed an object that only a dead machine could complete, and its traces may be gone since. So it is called whenever a machine leaves that was given up.
[An accepted loss is noted](bugs/old_loss_holds_up_every_replacement.md), so that it holds up no later change.

The first build called it only once the index had moved. On real processes that never ended: the new copy of the index waited for the very object that was missing. The roll now comes first.

## Accepting

An option of `replace` could be given before any loss is known. `cluster accept-loss` is refused until a mover has counted one. It ends the move at that version of the map, so it accepts nothing else.

## Why the storms missed it

They never exceed f, and their disks never filled. The simulator now has disks with a size, a list of what is published, a successor's real way of joining, and stories beyond f. One story runs the real collector. Storms with an operator, in `tests/simulation/test_operated_storms.py`, came later.

## The gap of 27 s

Upheavals on five nodes with seed 813 once stopped merges for 27 s "during a retirement". The same seed now gave 27.9 s, and no violation. Its logs show that the run restarts every node in that move, and that their processes took 10 to 17 s to start, on four cores.
