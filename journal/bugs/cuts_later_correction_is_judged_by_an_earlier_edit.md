# A cut's later correction is judged by an earlier edit

**Found by** a model that tested the last fixes of copies and exports.

**It showed** after a cut's supervisions were edited, its `text` was made to agree, and `text` was then corrected. If that went back to the first words, every export gave the edit's words, with status 0. With other words, a store that had a copy of the edit left the row out, though the sender exported it. 0.7.0 exported the last text.

**Cause.** `cuts._of_edit` looks at the first row with these supervisions, and misses a later one in which both agreed. `_verdict` asks the sender's verdict only of that first row, so a later copy's is ignored.

**Fix.** An edit counts only while every row with its words has the same column, and the latest copy's verdict comes first. A text that goes back to the words that were edited [is left out and named](unrelated_correction_undoes_a_cuts_redaction.md).

**Open.** If the sender's row ends just as it was in an earlier copy, no row is sent, and the receiver keeps that copy's verdict. To store the row again would move it, and all after it, in the scan. The script still shows this case.

**Test.** `test_a_text_counts_that_was_corrected_after_both_agreed_again`, `test_one_that_goes_back_to_the_edited_words_is_named` with an expected failure, and [a script](scripts/cuts_later_correction_is_judged_by_an_earlier_edit.py).
