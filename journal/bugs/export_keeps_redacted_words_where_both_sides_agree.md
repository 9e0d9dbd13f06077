# An export keeps redacted words where `text` and `supervisions` agree

**Found by** a model that tested the last fixes of 0.8.0.

**It showed** when a name was redacted in a cut's `text` and in its supervision's. The export had the name in that supervision's `alignment` and `custom`, with no note. Redacting either alone drops them. 0.7.0 has it too.

**Cause.** `with_current_words` looks at earlier rows only where the two differ.

**Fix.** None yet.

**Test.** `scripts/export_keeps_redacted_words_where_both_sides_agree.py`.
