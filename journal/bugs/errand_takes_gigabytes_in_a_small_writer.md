# A small writer took 800 MiB for another's import

**Found by** a model that tested errands. No release has them.

**Cause.** The limit of 4 MiB counted the bytes as sent. A categorical column of 2.3 MB stood for 800.

**Fix.** It holds for the expanded size too. **Cost:** such a request is not passed on, and holds its branch for as long as it needs.
A merge, a revert or a `detach` of all rows has no size that is known beforehand. Only the helper's share of time bounds it.

**Test.** `test_large_data_and_extension_types_are_not_passed_on`, in `tests/client/test_errands.py`.
