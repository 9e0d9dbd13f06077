# An export keeps a redacted name beside an accented word

Found by a model that tested the fixes of 0.8.0. It is new since 0.7.0.

**Promise.** An export drops every field of `custom` that has a replaced word.

**How it shows.** The name is redacted from the Vietnamese "em Nam năm tuổi". The export keeps `custom.raw_text`, with the name.

**Cause.** `words_in` adds each word's form without accents, also for the text that stays. So "năm" takes "nam" out of the words that are gone.

**Open.**
