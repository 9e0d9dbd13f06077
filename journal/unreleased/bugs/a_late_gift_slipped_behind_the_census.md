# A late gift slipped behind the census

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

Fixed, and never released. The fourth model to read the mover found it, and reproduced it in the simulator.

**A loss, with no disk failing.** A census is complete because each keeper fences off older puts before it lists its disk. But only puts were fenced. A mover's gifts were not.

So a second change of machines could come in the middle of a move. A taker listed its disk for the new layout, and then a batch of the old move gave it an object, and read it back. The old holder, whose keeper was slow, dropped the object under the old version and only then listed its own disk.
If the taker had not scanned again by then, no list had the object. The move ended, and if the taker was retiring, the object left with it. It took a stall of every new holder's keeper, so it was likeliest on the smallest clusters.

Now a read-back looks at the fence when it has ended, as a put does. Whatever a drop counts on was thus on its disk before that was listed.

The storms could not find it: they pause a whole machine, and never its keeper alone. The story is in `tests/simulation/test_seams_of_moves.py`.
