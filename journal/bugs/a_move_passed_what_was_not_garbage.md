# A move passed objects that were not garbage

**Fixed, and never released.** Models that read the mover found these cases. Each lost data.

A move's end bars the retiring machines, so to pass an object is to delete what they hold of it.

- **A pack that still rides.** The mover passed one that it had failed to place, since "nobody misses it". But its put may have ended, with its key about to leave the refs. The keeper and the mover had shared one question. The mover now asks its own: whether the object can never be published.
- **What only a dead machine could complete.** The move that leaves that machine out passes it, and takes nothing away. The next move had no layout with that machine, took the object for a torn put, and let a retiring machine go with the other fragment. A silent machine now counts as a holder in every layout, so that move waits until it returns or is given up.
- **The same object, never seen.** That fix held for only four seeds of six. A census goes on without f machines, and so without a retiring one whose keeper was a second late. It now also has what machines know that they have lost.

A harmless bug lay beside these. While the zones of 0.6.0 were being parted, a machine that caught up made fragments for "no position" in the old rows, with the number 255.

The tests are in `tests/simulation/test_seams_of_moves.py`.

One more case lost no data, but ended a move with an object a fragment short. The mover presumes that all silent owners have their fragments, but for as many as there are spares. It counted a zone as the one without, although a stand-in there had shown its fragment. So it presumed one on a machine that had missed the put. Such zones are now left out. The storms start a successor with its move, so it catches up, which hid the gap. A real successor is whole before it is admitted, as in this case's test in `test_traps_of_moves.py`.
