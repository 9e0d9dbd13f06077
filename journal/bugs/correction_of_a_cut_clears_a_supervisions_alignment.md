# The correction of a cut clears a supervision's alignment

**Found by** a model that tested the clients and connectors.

**The promise.** Under `--replace`, a field that a line omits keeps its value. The changelog says that it no longer clears what a supervision omits.

**How it shows.** A Lhotse cut corrects its supervision's speaker, and omits the rest. The text stays. But the `alignment` and `custom` become null, and `channel` goes from 1 to 0, with status 0.
So in a call with two channels, the words are now said to be on the other speaker's.

Also, a correction that drops one of two supervisions, and omits the other's text, leaves the dropped words in the row's `text`.

**The cause.** `_as_given` in `formats/lhotse.py` and `supervisions.completed` know only `SAID_COLUMNS`. The other fields take Lhotse's defaults.

**Fix.** A supervision keeps the `channel`, `alignment` and `custom` that it omits, less any words that the line replaces. A column of words follows the supervisions that are left.

**Test.** `tests/corpus/test_corpus_omitted_fields.py`. [The script](scripts/correction_of_a_cut_clears_a_supervisions_alignment.py) first showed it.
