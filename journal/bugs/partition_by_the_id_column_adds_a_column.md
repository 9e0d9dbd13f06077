# A partition by the ids added a second column of them

**Found by** a model that tested the fixes to imports. No release has it.

**How it showed.** Polars' `partition_by="id"` gave each row a `source_id`. Folders such as `dGVzdDE=` and `watch?v=abc` gave columns, and `overlap=50%ea` stopped the import.

**Cause.** The id column had been taken out of the table before its names were compared with the folders'. Any name with one `=` was a partition.

**Fix.** The reader records which column gave a file's ids. A folder is no partition if it has a URL's `?`, or escapes that are not UTF-8. One with no value only clears a column that is being corrected.

**Tests.** `test_a_partition_by_the_ids_adds_no_column` and the two after it in `tests/corpus/test_corpus_partitions.py`.
