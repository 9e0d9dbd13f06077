# An object that only a dead machine had was called absent

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

**Found by** reading, before 0.7.0 was released, and then in the simulator.

**It showed** when a largest minority lost its disks while one more machine was marked dead. A read said that there was no such object, and a listing without it passed for complete.

**Cause.** Machines that catch up count a dead one as empty, or they would never be whole. The proof of absence then took their word, as if they had heard from everyone.

**Fix.** Before a keeper counts a dead machine as empty, the map notes that it `may_have_last_copies`. No proof does without it until a move has taken it back, or an operator gives it up.
That note is needed only when over f zones have failed at once. It also made it safe to count all f as empty, so a move beside a dead minority now ends.

| also considered | why not |
| --- | --- |
| Nothing is absent while any machine is dead | Reads that meet a collected object rely on that answer, also within the promise. |
| A dead machine never counts as empty | After a power cut, its share would not be rebuilt until an operator came. |
| A note on each disk that counted it as empty | It goes with the next lost disk. |

**Test.** `tests/simulation/test_last_copies.py`.

**What the fix broke.** Some work relied on "absent" for objects that the collector had deleted, and so failed until an operator came: parking refs, and whatever met a collected commit.
Those now go by the collector's own records (`tests/collect/test_unproved_absence.py`), and `status` names the machine.
