# pandas' default JSON of a frame with an id index was imported transposed

**Found by** a model that tested the imports. 0.5.0 has it.

**How it showed.** The branch got the samples `text` and `speaker`, and a column for each utterance, with status 0.

**Cause.** An object for each column was told from one for each sample only if its keys were numbers.

**Fix.** The import also stops if an outer key is a usual column's name and no inner key is. `--id-column id` says that they are rows. Where no key at either level has a usual name, nothing tells the two apart, and they are rows as before.

**Test.** `test_an_object_for_each_column_is_refused_whatever_the_index` and the next, in `tests/corpus/test_corpus_other_writers.py`.
