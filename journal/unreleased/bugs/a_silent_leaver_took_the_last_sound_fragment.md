# A silent leaver took the last sound fragment along

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

Fixed, and never released. A model that tested the mover found it by reading, and another reproduced it in the simulator.

**A loss.** The mover read an object back only if the lists showed something to give or to drop. But the end of a move also gives up all that a retiring machine holds, and one that is cut off lists nothing.
When f fell, as from three machines to two or seven to six, the rest could look just right. If too many of those had damage that nobody had read, the move ended without the fragment that could have mended them.

Now, while a retiring machine is silent, every object is placed, and the move waits for any that cannot be read. That reads the whole store, so the movers first wait 5 s after each new map for the machine to answer.
One that an operator gave up still counts as empty. To wait for the silent machine in every case would have been shorter, but its death would then stop a move that can safely end.

The story is in `tests/simulation/test_seams_of_moves.py`.
