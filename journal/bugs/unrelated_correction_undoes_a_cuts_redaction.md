# An unrelated correction undoes a cut's redaction

**Found by** a model that tested the last fixes of copies and exports.

**It showed** after a name was redacted in a cut's supervisions, a write of its `text` was reverted, and the cut was given a `split`. The export had the name again, with status 0, or left the row out. It came with the fix of [a later correction](cuts_later_correction_is_judged_by_an_earlier_edit.md).

**Cause.** The last write stores the row anew, so `cuts._verdict` takes the reverted row for a correction that was changed back by hand.

**Fix.** Such a row is left out and named. Its earlier rows are the same as if the column had been changed and changed back, since a revert stores none. So the name stays out, but the script, which wants the edit exported, still fails.

**Test.** `test_a_reverted_correction_and_an_unrelated_one_bring_no_word_back`, and [a script](scripts/unrelated_correction_undoes_a_cuts_redaction.py).
