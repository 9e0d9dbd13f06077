# One corrected cut takes fields from the others in a copy's export

**Found by** a model that tested the last fixes of copies and exports.

**It showed** after one cut of 20 was redacted and the pin was copied. The copy's export gave the other 19 without their phone alignments and `custom.raw`, with no note and status 0. The sender's export had them, as did 0.7.0's of a copy.

**Cause.** A copy's message names the fields with replaced words for a whole write, and `cuts._settled` doubts them in each of its rows.

**Fix.** The message gives the fields that its first cut lost, and a hash for each row and field that is otherwise.

**Test.** `test_a_redaction_takes_nothing_from_other_rows`, and [a script](scripts/one_edited_cut_strips_the_others_of_a_copy.py).
