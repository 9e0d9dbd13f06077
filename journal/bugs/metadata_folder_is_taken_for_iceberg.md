# Any `metadata/*.metadata.json` above a folder made it a table of Iceberg

**Found by** a model that tested the fixes to imports. No release has it.

**How it showed.** A `metadata/run.metadata.json` in an ancestor stopped an import of plain Parquet.

**Cause.** The pattern took any name with that ending.

**Fix.** Only the names that Iceberg writes count: a version, a number with a UUID, or a snapshot's `snap-*.avro`.

**Tests.** `test_other_metadata_above_a_folder_is_no_log` in `tests/corpus/test_corpus_other_writers.py`.
