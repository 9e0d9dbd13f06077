# An export overruled an edit of `supervisions`

**Found by** the models that listed the known bugs of 0.7.0, as W17.

**It showed** as a name that was redacted in the `supervisions` of a cut, and that an export put back from `text`.

**Cause.** Any difference between the two was taken for a correction of the column.

**Fix.** For rows where they differ, `PastRows` gives the earlier supervisions too, which show [whose words count](edit_of_supervisions_is_still_overruled.md). A copy has no earlier rows, so the message of each of its writes gives the sender's verdict. It lists [the rows that have another](copy_makes_a_commit_for_each_edited_cut.md). One list for the whole pin could not tell an edited row from a corrected one.

A row that 0.7.0 copied has no verdict, and its column counts, as it did in that release's own exports.

**Test.** `tests/corpus/test_export_of_edited_supervisions.py`, each case in the store and in a copy.
