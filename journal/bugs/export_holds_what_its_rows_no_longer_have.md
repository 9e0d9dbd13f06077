# An export held what its rows no longer have

**Found by** a model that looked for leaks in 0.6.0.

**How it showed.** A Lhotse cut's `text` and `speaker` were redacted, and all four formats still had the old ones in `supervisions`. A row of a whole recording was removed, and its audio left with its neighbour's 30 s.

**Cause.** An export wrote rows as they are stored, and such a row holds its words twice, or others' audio too.

**Fix.** `corpus/trimming.py` comes before every writer. It makes supervisions agree with the columns, drops alignments and custom fields that have the replaced words, and cuts each row to its place unless `--whole-recordings` is given.
Storing the words once would have made every rerun of 0.6.0's imports conflict. Rewriting them in the importer would have missed corrections from Python.
At first `-c custom` got past it, since the columns that show the replaced words were not read.
A row that is one supervision does not say what its text was. Its `custom` kept the replaced words, and its `alignment` was emptied even if nothing had been corrected (`1455` against `fourteen`).
The request `PastRows` now gives the words of its earlier rows. A digest of the text, attached at import, would have missed the stores of 0.6.0.
That missed a subset merged into a branch that never had the earlier rows, so the commit that wrote each row is asked too. It also kept an alignment of phones alone, and dropped phones when a gender `M` was corrected.
It still kept the phones of a word that was aligned as `<unk>`, and Chinese that `custom` had divided into words. A copy has no earlier rows, so [its sender names the fields](../what-a-copy-cannot-know.md).

**Not caught.** A copy in another column of the corpus, such as `normalized_text`. An edit of `supervisions` alone has [its own page](export_overrules_an_edit_of_supervisions.md).

**Test.** `tests/corpus/test_export_leaks_nothing.py`.
