# An export keeps a redacted name beside an accented word

Found by a model that tested the fixes of 0.8.0. It is new since 0.7.0.

**Promise.** An export drops every field of `custom` that has a replaced word.

**How it shows.** The name is redacted from the Vietnamese "em Nam năm tuổi". The export keeps `custom.raw_text`, with the name.

**Cause.** `words_in` adds each word's form without accents, also for the text that stays. So "năm" takes "nam" out of the words that are gone.

**Fix.** Which words were replaced goes by their accents. Only the search for them ignores accents.

**Test.** `test_a_name_goes_in_any_script_and_form`. [The script](scripts/export_keeps_a_redacted_name_beside_an_accented_word.py) first showed it.
