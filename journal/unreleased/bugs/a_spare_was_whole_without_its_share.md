# A spare was whole without what it had acknowledged

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

Fixed, and never released. The fourth model to read the mover found three ways, and reproduced each in `tests/simulation/test_seams_of_moves.py`.

In each, an owner was away, a spare lost its disk, and the spare then called itself whole. The object survived one failure fewer than promised, until the owner returned.

| how | now |
| --- | --- |
| A move counted a fragment whose holder had changed its position. A machine rebuilds only the number of its position, which another might have. | A move counts only a zone's own number, as catching up always did. |
| With three zones, a node saved its place in the others' feeds as if it could never be a spare. But it can stand in for a machine of its zone, so an old disk could start beyond a copy that it took later. | Only a node that owns everything saves it so. |
| An owner that has a fragment of a higher k passes over a whole copy. The feeds took that for settled, though the recoding had got no further. | An epoch that has too low a k is never settled. |

The same reading found a move that did not end. The watermark was saved only when the map had been unchanged for 30 s, and each keeper that starts changes it. So one that kept starting again sent all walks back to their start.
The 30 s now count from the watermark's last step.
