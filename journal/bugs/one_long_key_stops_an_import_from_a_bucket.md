# One long key stopped an import from a bucket

**Found by** a model that tested imports.

**How it showed.** A name of over 255 bytes, or `a.wav` beside `a.wav/b.wav`, refused the whole corpus.

**Cause.** The mirror makes a file for each key, and any failure ended it.

**Fix.** Such an object is reported alone, unless a manifest names it, which reads it.

**Test.** `test_a_key_that_can_be_no_path_is_reported_alone`, in `tests/corpus/test_corpus_faulty_sources.py`.
