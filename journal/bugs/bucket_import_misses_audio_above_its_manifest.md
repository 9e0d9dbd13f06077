# An import from a bucket missed audio above its manifest

**Found by** a model that tested imports.

**How it showed.** Kaldi's `data/train` and four other usual layouts left out every row, though they import from a disk.

**Cause.** The mirror of a bucket had only what lay beside or below what was named, and the rest counted as absent.

**Fix.** The mirror lists and fetches what is asked for.

**Test.** `test_any_fault_gives_the_same_rows_or_a_failure`, in `tests/corpus/test_corpus_faulty_sources.py`.
