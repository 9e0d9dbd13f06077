# A cut whose supervisions were taken off kept its transcript

**Found by** a model that tested the fix which brought it. No release had it.

**How it showed.** `"supervisions": []` under `--replace` left `text` and `speaker`, and an export made a supervision of them again.

**Cause.** A line spoke only of the keys that its supervisions had.

**Fix.** An empty list speaks of all four columns that come from supervisions.

**Test.** `test_a_cut_with_no_supervisions_left_has_no_words_or_speaker` in `tests/corpus/test_corpus_corrections.py`.
