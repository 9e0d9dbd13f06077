# A partition with an empty value was not attached

**Found by** a model that tested the fixes to imports. No release has it.

**How it showed.** Samples under `label=/` stayed missing, or the attach found no key.

**Cause.** Any folder that ends with `=` was taken for base64.

**Fix.** Only a name that base64 can give is, and not if another folder that is read gives that name a value. Skipping one gives a note with the option.

**Tests.** `test_an_empty_partition_is_attached` in `tests/corpus/test_corpus_partitions.py`.
