# An export drops alignments of text that was not replaced

**Found by** a model that tested the last fixes of 0.8.0.

**It showed** when one of two supervisions got new words and a new alignment. The export had neither that alignment nor the other supervision's, with no note. 0.7.0 lost the edit too.

**Cause.** `without_replaced` clears the alignment of every supervision once `text` follows an edit.

**Fix.** An alignment goes only if its own supervision has lost a word, and it does not spell the new text.

**Test.** `test_alignments_of_the_words_that_stand_are_kept`, in `tests/corpus/test_export_of_edited_supervisions.py`.
