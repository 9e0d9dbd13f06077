# Every small merge paid for earlier reverts

Found by a model that tested the changes to merges. No release had it.

**How it showed.** After a merge of 4 million rows was reverted on a trunk, each merge of ten unrelated rows from an older fork took 0.9 s in place of 10 ms.

**Cause.** To [count what a revert keeps out](../work-left-out.md), a merge read and probed every claim of each revert that its source lacked.

**Fix.** `engine/merging/revert_reach.py` names the cells from the source's side, by the states of segments, and uses the revert's own only where those are fewer.

- A row that is kept out is one that the source holds and the target does not, in a rival of the revert's segment. The revert raised the shadow of each earlier rival, and a later one is contested.
- A revert removes only a value that differs from the commit before its merge. So the source has it in a segment which that commit lacks, or that commit overlaid it with one which the source lacks. Only keys that the source shows matter.

The revert's state in the source would be a sharper test for later rivals, but a bulk merge does not pass shadows on.

**Cost.** Some states for each revert that the source lacks, and the smaller of two sizes: the reverts', and that of the duplicates and corrections which the two sides have made since they parted.
A revert that undid several merges at once, or whose merge is collected or unknown, is read whole for the keys that the source shows.

**Test.** `tests/laws/test_cost_of_reverts.py` counts look-ups. In 40 seeds of `test_reverted_work.py`, the narrow and the full search agreed in all 1,235 searches, of which 346 counted something.
