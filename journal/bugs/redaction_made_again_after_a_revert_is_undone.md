# A redaction made again after a revert is undone

**Found by** a model that tested the last fixes.

**It showed** as a redacted name in an export. A redaction of a cut's `text` and supervisions was reverted, and then made in the supervisions alone. 0.7.0 exports the name too.

**Cause.** `cuts._of_edit` sees the reverted row, in which both agreed, and takes the present one for a later correction of the column.

**Fix.** In part. If the column has again the words on which both first agreed, the row is left out and named. So is one whose `text` was set back by hand.
The tester tried 5,624 orders of up to four edits, corrections and reverts. Of the 69 that exported the name, this closes 16, and leaves out no row that was right.
The other 53 are open. Each has a revert, and then a further correction of the side that is not redacted. Their stored rows are those of a plain later correction, which must be exported.
The whole fix is to ask the log which rows were reverted, and to send that with a copy. That was not tried.

**Test.** `test_nor_does_a_redaction_that_is_reverted_and_made_again`, the expected failure after it, and [a script](scripts/redaction_made_again_after_a_revert_is_undone.py).
