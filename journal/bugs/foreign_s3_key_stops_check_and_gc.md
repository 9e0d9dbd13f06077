# A foreign key with a doubled slash stopped `check` and `gc`

**Found by** a model that tested the operator's tools, with `PREFIX//README` in the bucket.

**It showed** as `Unavailable` for good, with the key in its message.

**Cause.** obstore parses every listed key as a path, and fails the whole page on an empty, `.` or `..` part. Foreign keys were filtered only afterwards.

**Fix.** The store's names are hex, and `/` and `.` sort before `0`. So the listings of an epoch and of the marks start at `0`. The listing of the epochs takes no offset,
so if it meets such a key, the store goes from folder to folder instead. That costs up to a call for each epoch, until the key is removed.
If an epoch's listing meets such a part deeper down, as in `PREFIX/00000002/old//README`, it is made again with a delimiter.

**Open.** Two such keys at different levels still fail both kinds of listing. obstore has no raw listing, no upper bound and no page size,
and its signed addresses take no query. A query in the endpoint, to give one listing both an offset and a delimiter, is dropped from the request. The cure would be a second S3 client.

**Tests.** `tests/storage/test_s3_foreign_keys.py`, whose last case is the expected failure.
