# An export overruled an edit of `supervisions`

**Found by** the models that listed the known bugs of 0.7.0, as W17.

**It showed** as a name that was redacted in the `supervisions` of a cut, and that an export put back from `text`.

**Cause.** Any difference between the two was taken for a correction of the column.

**Fix.** For rows where they differ, `PastRows` now gives the earlier supervisions too. A column that never changed, and that earlier supervisions agreed with, follows the edit. A column that was ever corrected still counts. The bug stays open in a copy, which has no earlier rows.

**Test.** `tests/corpus/test_export_of_edited_supervisions.py`, with an expected failure for the copy.
