# An onset hid the length beside an offset

**Found by** a model that tested the fix which brought it. Releases up to 0.5.0 had no such check.

**How it showed.** A row had `offset,length,onset`, imported with `--time-columns offset,length --whole-recordings`. A new `offset` or `length` was taken, and the export played the old span.

**Cause.** Beside an `onset`, the `offset` counted as an end. That ruled out the `length`, and left the `offset` as the only end, so it was no start.

**Fix.** Only an end that is no offset rules out a `length`.

**Cost.** In `onset,offset,length`, a new `length` must come with `payload_duration` even if it is the transcript's, and a new `offset` with `payload_start` too.

**Test.** `test_an_onset_does_not_hide_the_length_beside_an_offset` in `tests/corpus/test_corpus_corrections.py`.
