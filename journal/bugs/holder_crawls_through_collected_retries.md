# A holder crawled through segments that had been collected

**Found by** a model that tested unreleased work, by emptying every index folder.

**How it showed.** Fifty retries of one write, collected after a holder had read their entries, cost it a round each.

**Cause.** It kept the entries that it had read, and stopped at each one that proved to be gone.

**Fix.** After the first, it reads the log again.

**Test.** `tests/index/test_holders.py`.
