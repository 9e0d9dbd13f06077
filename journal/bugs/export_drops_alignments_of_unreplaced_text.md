# An export drops alignments of text that was not replaced

**Found by** a model that tested the last fixes of 0.8.0.

**It showed** when one of two supervisions got new words and a new alignment. The export had neither that alignment nor the other supervision's, with no note. 0.7.0 lost the edit too.

**Cause.** `without_replaced` clears the alignment of every supervision once `text` follows an edit.

**Fix.** None yet.

**Test.** `scripts/export_drops_alignments_of_unreplaced_text.py`.
