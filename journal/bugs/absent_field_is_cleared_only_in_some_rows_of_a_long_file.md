# A correction cleared a field that its line omitted

**Found by** models that tested the importer, twice.

**How it showed.** Under `--replace`, a field that few lines had was cleared in the 4,096 rows around each, and kept elsewhere.

**Cause.** Lines are gathered into Arrow chunks, where an absent field and a null look alike.

**The first fix was wrong.** It gave every chunk all of its file's columns, and the guide stated that rule. So a sheet that corrected one row's text and another's speaker lost the first's speaker and the second's text, with status 0.
NeMo lines, sidecars, tars, exports and a speaker that `spk2gender` lacks did the same.

**Fix.** A chunk notes what each row omits, and each set of columns is written apart. A line now does what it would do in a file of its own.
Cutting the chunks by their fields, as `attach` does, was rejected: whether a file is a clip or a recording is judged by the rows of its chunk that share it, so a rerun could have cut other audio.

**Its cost** is a commit for each set of fields in a batch. 10,000 lines with three optional fields took 8 commits and 0.5 s of CPU. With ten, drawn at random, they need 1,024, and had not ended after a minute on busy cores.
Sending the stored values instead would undo a racing correction. A mask in the request would not, but was not built.

**Test.** `tests/corpus/test_corpus_omitted_fields.py`.
