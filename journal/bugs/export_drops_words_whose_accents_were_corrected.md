# An export drops the words whose accents a correction mended

**Found by** a model that tested the fixes of exports. The first half is new since 0.7.0.

**It showed** in two ways. After "nino" was corrected to "niño", a field of `custom` that said "niño" was left out. And after "Łukasz" was redacted, "lukasz" stayed in.

**Cause.** The search for replaced words ignored accents, also in a word that the row says now. And it took off only those accents that Unicode decomposes, which leaves strokes and ligatures.

**Fix.** A word that is spelt as the row now says it is never a replaced one. The search also ignores strokes and hooks, takes "æ" for "ae", and knows spellings such as "mueller". It knows no transliteration between scripts.

**Test.** `test_a_correction_of_accents_leaves_the_corrected_words` and `test_a_name_goes_in_any_script_and_form`.
