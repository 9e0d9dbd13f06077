# A foreign key with a doubled slash stopped `check` and `gc`

**Found by** a model that tested the operator's tools, with `PREFIX//README` in the bucket.

**It showed** as `Unavailable` for good, with the key in its message.

**Cause.** obstore parses every listed key as a path, and fails the whole page on an empty, `.` or `..` part. Foreign keys were filtered only afterwards.

**Fix.** The store's names are hex, and `/` and `.` sort before `0`. So the listings of an epoch and of the marks start at `0`.
A listing that still meets such a key is made again without obstore (`storage/s3_listing.py`): one signed request for each page, through aiohttp.

**What failed.** Falling back on obstore's other kind of listing, with or without a delimiter. Two such keys at different levels fail both. obstore has no raw listing, no upper bound and no page size,
and its signed addresses take no query. A query in the endpoint, to give one listing both an offset and a delimiter, is dropped from the request.

**Cost.** Such a folder is listed twice, until the key is removed. The signature is our own code, and was tried only against Garage.

**Tests.** `tests/storage/test_s3_foreign_keys.py`, and `test_the_listing_for_foreign_keys_...` in `test_s3_objects.py` and `test_s3_calls.py`.
