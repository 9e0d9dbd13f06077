# A move threw away what was left of a damaged object

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

Fixed, and never released. Found by reading the mover a fourth time.

An object of which no copy passes its hash is *lost*, and a move passed over it. But readers check pages, not objects. With one flipped bit on a single machine, 63 of a part's 64 clips could still be read. With three copies damaged in different places, all could.
Once the holders had retired, none could, and the object was called absent.

To make the move wait was tried first. It took three lines, but a single machine could then never be exchanged without giving the rest of the part up. So the mover hands such copies on unchecked, each to a machine that has no such key, and reads them back. If no machine is free, because the cluster shrinks below the number of copies, the surplus ones still go.

The same reading found a narrow race. A machine said that it had nothing of an object as soon as it knew the new map, though a put for the old layout could land until its keeper had fenced the disk. The mover could then take that put for torn. Its word now counts only after the fence.

Both are in `tests/simulation/test_seams_of_moves.py`.
