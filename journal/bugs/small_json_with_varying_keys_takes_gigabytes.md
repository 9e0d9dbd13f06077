# A small JSON file whose objects have varying keys took gigabytes

**Found by** a model that tested the imports.

**How it showed.** 6 MB of lists of one-key objects, with 1,000 keys in all, took 3.7 GB and 83 s, and was then refused as too large a write.

**Cause.** Each object becomes a struct of all the keys, but chunks are cut by the size of their text.

**Fix.** The first pass multiplies the most objects that any chunk has at each path by the keys that the corpus has there. Above 2^25 the import stops, and names `--type COLUMN=json`.

**Cost.** A file that needed over about 256 MiB for one chunk, and did import, now needs that option.

**Not tried.** The tester also saw one line of 60 MB of empty lists take 3.1 GB, and 60,000 rows with one of 4,000 top-level keys each take over a minute. This fix covers neither.

**Test.** `test_many_objects_with_varying_keys_are_refused_before_they_are_widened` in `tests/corpus/test_corpus_other_writers.py`.
