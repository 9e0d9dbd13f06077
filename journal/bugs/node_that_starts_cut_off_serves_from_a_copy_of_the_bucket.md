# A node that started while cut off served from a copy of the bucket

**Found by** a model that read [the comparison of buckets](nodes_that_start_together_keep_different_buckets.md). Every release lets such a node run.

**How it showed.** A node's file named a copy of the bucket, and the other supervisors were silent as it started. It joined, and would have acknowledged objects that no other node can read.

**Cause.** Only the supervisor compared buckets, once, and it took silence for agreement. A copy has the store's marks.

**Fix.** Each member of the journal names its bucket, and no process uses an object until most members have named its own. Until then the node refuses to serve, and says why.
The supervisor could not wait for that, since a node without a quorum must still answer `status`.

**Cost.** With `[s3]`, a process asks each member once as it starts, and waits while it reaches only a minority.

**Test.** `test_a_node_that_starts_cut_off_does_not_serve_from_a_copy_of_the_bucket` in `tests/cluster/node/test_status_of_links.py`.
