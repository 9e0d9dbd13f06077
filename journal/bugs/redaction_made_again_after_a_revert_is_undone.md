# A redaction made again after a revert is undone

**Found by** a model that tested the last fixes.

**It showed** as a redacted name in an export. A redaction of a cut's `text` and supervisions was reverted, and then made in the supervisions alone. 0.7.0 exports the name too.

**Cause.** `cuts._of_edit` sees the reverted row, in which both agreed, and takes the present one for a later correction of the column.

**Fix.** None yet.

**Test.** [A script](scripts/redaction_made_again_after_a_revert_is_undone.py).
