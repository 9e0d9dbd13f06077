# A bucket without bulk deletes was never collected

**Found by** a model that read what S3 gateways implement.

**How it showed.** Writes worked, but `status` said `no bucket`, and `gc` failed after a minute of retries.

**Cause.** Keys were deleted one by one only if the call for many failed with `NoSuchKey`. Servers that lack the call answer 501, 405 or others.

**Fix.** The call for many is tried once. If it fails in any way, the keys go one by one, with the usual retries. So no server's answer needs to be recognised.

**Test.** `test_a_server_without_bulk_deletes_gets_them_one_by_one`, in `tests/storage/test_s3_calls.py`.
