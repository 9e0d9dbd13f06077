# `gc` and `check` ended at the client's timeout while there was no leader

**Found by** a model that compared the changelog with the promises. It came with the fix for [cut links](../cut-links.md).

**How it showed.** With a short timeout, both raised `Unavailable` once that had passed with no leader. They promise to ignore it, and to outlast an outage of 60 s.

**Cause.** A node now refuses the polls of a stalled job, so that the client asks another. When all refuse, the client's timeout decided.
Earlier releases had the same end if no node answered at all, or if `gc` began in the outage.

**Fix.** The requests of both are retried for at least 75 s (`Request.least_timeout`).

**Cost.** With a wrong address, or a cluster that refuses to serve, they take 75 s to fail.

**Test.** `tests/client/test_gc_outlasts_its_timeout.py`.
