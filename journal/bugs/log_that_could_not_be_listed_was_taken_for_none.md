# A log that could not be listed was taken for none

**Found by** a model that mended imports from buckets.

**How it showed.** Credentials that could list only a partition of a Delta table imported its deleted rows.

**Cause.** A forbidden listing gave no names.

**Fix.** Its usual names are then read instead. If that shows nothing, a log's folder that is known to be there, or an unseen one just above partitions, stops the import. The cost: plain partitions under such credentials need `--skip _delta_log`.

**Not caught.** A table with no `name=value` folders, of which nothing above the data may be listed or read.

**Test.** `tests/corpus/test_corpus_faulty_sources.py`.
