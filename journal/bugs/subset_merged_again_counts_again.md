# A repeated merge of a subset counted its rows again

**Found by** a model that tested merges and undoing.

**How it showed.** The target had equal rows, and each repeat counted them as `unchanged`.

**Cause.** A state cannot say that a part of a segment was seen.

**Fix.** The target notes, for the source's line, the commit that brought such a part (`engine/notes/repeats.py`). A part that is still held as in that commit counts as seen.
A subset drops its parent's notes, or it would skip rows that it lacks. Searching the history would need no note, but could read all that the trunk did since the pin.

**Cost.** A new note makes racing plans stale, as a removal does. A merge by an earlier release left none, so its first repeat still counts.

**Later,** two commits of a subset's branch, merged in turn, counted again each time, since each took the line's one note. A note now leads to the one before it, as those of reverts did.

**Tests.** `test_a_subset_counts_nothing_when_it_is_merged_again` and the next, in `tests/behaviour/test_work_left_out.py`.
