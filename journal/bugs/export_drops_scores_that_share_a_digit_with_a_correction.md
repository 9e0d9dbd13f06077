# An export drops scores that share a digit with a correction

**Found by** a model that tested links, copies, exports and `enrich`.

**Promise.** An export keeps every value, but for fields of `custom` that hold a replaced word.

**It shows** after "5 cats" is corrected to "five cats": `snr` 31.5 and `wer` 0.05 leave the export, with status 0 and no note. Renaming the speaker "0" takes every score between 0 and 1. Correcting the language "en" to "English" takes `{"translated_text": {"en": ..., "de": ...}}`. Release 0.7.0 keeps them all.

**Cause.** `replaced_words.words_in` splits a float at its point, and strips the zeros from each half. Keys are compared with a replaced language too.

**Fix.** A decimal number is one word. A key that is a replaced language still takes its field, as such a value always did.

**Test.** `test_a_replaced_word_is_in_no_key_or_number` in `tests/corpus/test_export_holds_up.py`. [The script](scripts/export_drops_scores_that_share_a_digit_with_a_correction.py) first showed it.
