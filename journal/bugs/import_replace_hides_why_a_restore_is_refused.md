# `import --replace` hides why a restore is refused

**Found by** a model that tested the refusal of restores on a subset's branch. No release had it.

**How it showed.** The importer said that the row differed or was removed, which is what `--replace` is for.

**Cause.** It gave one reason for every refused row.

**Fix.** Under `--replace` a row is refused only if it would lack its keys, so the importer says that, and what to do.

**Test.** `tests/corpus/test_corpus_on_a_subset.py`.
