# A log that could not be listed was taken for none

**Found by** a model that mended imports from buckets.

**How it showed.** Credentials that could list only a partition of a Delta table imported its deleted rows.

**Cause.** A forbidden listing gave no names.

**Fix.** Its usual names are then read instead. If that shows nothing, a log's folder that is known to be there, or an unseen one just above partitions, stops the import. The cost: plain partitions under such credentials need `--skip _delta_log`.

Where nothing above the data may be seen, a file of each folder is looked at too. Hudi's have `_hoodie_commit_time`. Iceberg numbers every column, as Delta Lake does with column mapping. Such a file stops the import.

**What cannot be known.** A table may also adopt plain Parquet files, in folders with no `name=value`. Every request is then answered as for a plain corpus under credentials for one prefix. Refusing both would shut out all such credentials, so the test of that case is expected to fail.

**Test.** `tests/corpus/test_corpus_faulty_sources.py`.
