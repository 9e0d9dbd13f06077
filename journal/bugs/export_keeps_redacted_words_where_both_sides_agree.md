# An export keeps redacted words where `text` and `supervisions` agree

**Found by** a model that tested the last fixes of 0.8.0.

**It showed** when a name was redacted in a cut's `text` and in its supervision's. The export had the name in that supervision's `alignment` and `custom`, with no note. Redacting either alone drops them. 0.7.0 has it too.

**Cause.** `with_current_words` looks at earlier rows only where the two differ.

**Fix.** It asks about every cut that has an alignment or a custom field, and a copy names the fields that went. **Cost:** an export or a copy of such cuts looks up each id once more. For 10,000 corrected cuts with tiny payloads, an export took 5.3 s and a copy 4.7 s, against 1.3 and 0.8 on 0.7.0, in single runs on a busy machine.

**Test.** `test_a_redaction_of_both_leaves_no_word`, in `tests/corpus/test_export_of_edited_supervisions.py`.
