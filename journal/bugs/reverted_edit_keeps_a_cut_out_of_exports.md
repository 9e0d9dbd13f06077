# A reverted edit keeps a corrected cut out of exports

**Found by** a model that tested the last fixes of copies and exports.

**It showed** after a cut's `text` was corrected, and a later edit of its supervisions was reverted. Every export left the row out as "each corrected alone". 0.7.0 exported it.

**Cause.** `cuts._verdict` counts the reverted row as an edit that took words out, though the supervisions are again as they were before it.

**Fix.** Rows after the last one with the present words are ignored, as is an edit that came after these supervisions first did.

**Test.** `test_a_reverted_edit_leaves_the_corrected_text`, and [a script](scripts/reverted_edit_keeps_a_cut_out_of_exports.py).
