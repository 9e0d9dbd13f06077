# A correction of `text` undoes an earlier edit of `supervisions`

**Found by** a model that tested the last fixes of 0.8.0.

**It showed** when one name was redacted in `supervisions` alone, and then another in `text`. The export had the first name in both, with no note, though the export before had lacked it. In the other order the row is left out, as the guide says. Copies do the same.

**Cause.** `_verdict` lets the column count as soon as it has changed since the supervisions did. It does not ask whether the column still has a word that they lost.

**Fix.** The row is left out and named if the column still has a word that an edit took out since the two last agreed.

**Test.** `test_a_row_is_named_if_each_side_has_what_the_other_lost`, in both orders.
