# An export keeps a redacted word beside an underscore

**Found by** a model that tested links, copies, exports and `enrich`.

**Promise.** No field of an exported `custom` has a word that a correction replaced.

**It shows** after "Smith" is redacted: the key `kw_smith` and the value `smith_01` are exported. So is the number 5551234 after "555-1234" is. Release 0.7.0 does the same.

**Cause.** `replaced_words._WORD` counts an underscore as a letter.

**Fix.** An underscore divides words, and groups of five digits or more also count as one number.

**Test.** `test_a_replaced_word_is_in_no_key_or_number` in `tests/corpus/test_export_holds_up.py`. [The script](scripts/export_keeps_a_redacted_word_beside_an_underscore.py) first showed it.
