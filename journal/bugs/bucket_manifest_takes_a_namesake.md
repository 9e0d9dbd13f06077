# A manifest in a bucket took a namesake

**Found by** a model that tested imports.

**How it showed.** Rows that named `../clean/x_mic1.wav`, or a URL, got `noisy/x.wav`, with status 0.

**Cause.** The mirror of a bucket had only what lay beside or below what was named, and the rest counted as absent. So the search by name began.

**Fix.** `tree.exists` asks the bucket. The search begins only once the file is known to be absent.

**Test.** `test_any_fault_gives_the_same_rows_or_a_failure`, in `tests/corpus/test_corpus_faulty_sources.py`.
