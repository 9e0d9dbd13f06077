# A folder of Parquet in a bucket cannot be imported

**Found by** a model that tested the imports.

**It showed** as "cannot read s3://_delta_log: 404 NoSuchBucket", for a plain folder of Parquet. 0.7.0 imported it.

**Cause.** `tree.require_no_table_log` looks for a table's log in every folder above the files. Above the bucket, in the mirror, those names are other buckets.

**Fix.** None yet.

**Test.** `scripts/folder_of_parquet_in_a_bucket_cannot_be_imported.py`.
