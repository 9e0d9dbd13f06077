# Exports kept redacted words in keys and numbers

**Found by** a model that tested the exports.

**It showed** as a name and a telephone number in `custom`, after the transcript was redacted.

**Cause.** Only text values were searched.

**Fix.** Keys, the fields' own names and numbers are searched too, and zeros in front are ignored.

**Test.** `test_a_replaced_word_is_in_no_key_or_number` in `tests/corpus/test_export_holds_up.py`.
