# An export keeps a redacted name that has a half space

Found by a model that tested the fixes of 0.8.0. It is new since 0.7.0.

**Promise.** An export drops every field of `custom` that has a replaced word.

**How it shows.** A Persian name of two parts has a space in `text`, and a half space (U+200C) in `custom.raw_text`, or the other way round. It is redacted from `text`, and the export keeps `raw_text`. So it does with a word that a trade mark sign follows. 0.7.0 dropped both fields.

**Cause.** `replaced_words.words_in` deletes joiners and applies NFKC before it splits the text. The two parts become one word, and the sign becomes the letters "tm" at the word's end.

**Fix.** A word counts as it is written, as it is normalised, and without its accents.

**Test.** `test_a_name_goes_in_any_script_and_form`. [The script](scripts/export_keeps_a_redacted_name_with_a_half_space.py) first showed it.
