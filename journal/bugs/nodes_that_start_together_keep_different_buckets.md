# Two nodes that started together could keep different buckets

**Found by** a model that tested losses, by reading. Every release lets such nodes run.

**Cause.** A node named its bucket to the others only once it had compared it with theirs. So each of two could find the other silent on it.

**Fix.** It names the bucket as soon as it listens, before it asks, and asks a silent node three times.

**Cost.** Both may be refused, and the right one must then be started again. A silent node delays a start by 3 s, not 1.
A node that can reach no other when it starts [compares later](node_that_starts_cut_off_serves_from_a_copy_of_the_bucket.md).

**Test.** `test_of_two_nodes_that_start_together_with_other_buckets_one_is_refused` in `tests/cluster/node/test_status_of_links.py`.
