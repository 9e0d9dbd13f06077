# A corrected cut lost what some of its supervisions omitted

**Found by** a model that tested the importer.

**How it showed.** Under `--replace`, a Lhotse cut in which one supervision gave a `speaker` and another did not had its `speaker` cleared. With `text`, the other supervision's words were dropped. The status was 0.

**Cause.** A column counted as given if any supervision had the field, and was then made from all of them, with an omitted field read as null.

**Fix.** A supervision takes the words that it omits from the row's supervision of the same id, or from the column if a table has corrected that since. Where the row cannot say, as for a new supervision or a text that a table replaced as a whole, a cut that would change the column is reported.
Keeping the column whenever one supervision omits it was rejected: that drops the correction in silence.

**Cost.** One lookup for each chunk of corrected cuts.

**Test.** `test_a_supervision_keeps_what_it_omits`, and those after it, in `tests/corpus/test_corpus_omitted_fields.py`.
