# An empty speaker trimmed every transcript of a CSV file

**Found by** a model that tested the fixes to imports. 0.5.0 trims too.

**How it showed.** `u0,, Hallo, Hello` as the first row lost the spaces of all rows. And files with `, ` before `Speaker ID`, dates or decimal commas stopped.

**Cause.** A header that named a speaker was taken as proof, whatever its cells held. Names were not folded, and only plain numbers counted as values.

**Fix.** The column's first filled cell must start with a space. Names are folded. Dates, times and numbers with commas count as values.

**Tests.** The last two in `tests/corpus/test_corpus_dialects.py`.
