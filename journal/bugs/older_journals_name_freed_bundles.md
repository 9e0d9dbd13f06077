# After `accept-refs`, `check` and `status` called freed bundles lost

**Found by** a model that tested mix-ups on a cluster.

**How it showed.** Older journals were put back and accepted. All values read, but `check` found five objects missing for good, and `status` said that the cluster could take no failure.

**Cause.** The newer metadata had merged bundles of small values, and freed the old ones. The older still listed those.

**Fix.** `accept-refs` drops each bundle of which a part is not listed among the objects. Keeping replaced bundles for a week would take far more room, for a cache.

**Cost.** Scans read those values from their segments, which is slower.

**Test.** `tests/engine/reading/test_bundles_of_older_refs.py`.
