# The unit of whole times was guessed from the audio

**Found by** a model that looked for wrong answers in 0.6.0.

**How it showed.** With status 0, milliseconds that overran a short recording were read as samples, so 3 s became 0.19 s. Samples at another rate, and offsets of characters, also cut the wrong audio.

**Cause.** Up to 64 rows were tried against their audio in each unit, and the best fit won. A wrong unit often fits.

**Fix.** The trial is gone. Whole numbers need a unit from their name, SpeechBrain's or NeMo's header, or `--times`. pandas writes integers beside a null as `500.0`, so those are whole too in a column with an empty cell, or if most parts would last 50 s or more. Other floats are seconds.
For half an hour every `5.0` was whole. That was a wrong call: it refused ordinary tables of `4.0,6.0`, GigaSpeech's among them, which 0.6.0 cut rightly.
SpeechBrain's header had been known only if the path had a digit, which the trial hid.

**Not caught.** Floats of another unit that fit a long recording as seconds, unless they are whole and their column has an empty cell in the file's first chunk.

**Test.** `test_ambiguous_times_are_reported_and_an_option_settles_them`, in `tests/corpus/test_corpus_times.py`.
