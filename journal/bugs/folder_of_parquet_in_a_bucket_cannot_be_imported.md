# A folder of Parquet in a bucket cannot be imported

**Found by** a model that tested the imports.

**It showed** as "cannot read s3://_delta_log: 404 NoSuchBucket", for a plain folder of Parquet. 0.7.0 imported it.

**Cause.** `tree.require_no_table_log` looks for a table's log in every folder above the files. Above the bucket, in the mirror, those names are other buckets.

**Fix.** The search ends at the top of the file's bucket. The simulated bucket, which had answered for any name, now knows only its own.

**Test.** `test_no_other_bucket_is_searched_for_a_tables_log`, in `tests/corpus/test_corpus_faulty_sources.py`, and `scripts/folder_of_parquet_in_a_bucket_cannot_be_imported.py`.
