# An export keeps a redacted name in Hindi

**Found by** a model that tested the operator's tools before 0.8.0.

**Promise.** No field of an exported `custom` has a word that a correction replaced.

**It shows** after "मेरा नाम राम है" is corrected to "मेरा नाम NAME है": a field with the whole old sentence is exported, with no note. Bengali does the same. In Latin letters the field goes.

**Cause.** To `replaced_words._WORD`, a combining mark is no letter, so each vowel sign divides a word. "राम" becomes "र" and "म", which other words of the corrected text have too. So no word counts as replaced.

**Fix.** A word keeps its combining marks. The same kind had two more cases: text is now normalised, so a decomposed or full-width spelling matches, and in a script without spaces each pair of characters counts too.

**Test.** `test_a_name_goes_in_any_script_and_form` in `tests/corpus/test_export_leaks_nothing.py`. [The script](scripts/export_keeps_a_redacted_name_in_hindi.py) first showed it.
