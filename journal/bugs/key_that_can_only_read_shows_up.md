# A node whose key could only read the bucket showed `up`

**Found by** a model that read the code. Every release has it.

**How it showed.** Every write through the node failed, while `status` allowed a failure.

**Cause.** The node only tried a read.

**Fix.** It also writes a key in `marks/`, which is not named like a mark.

**Cost.** One small write for each node, when `status`, `/health` or the metrics are asked for, at most once a second.

**Test.** `test_a_key_that_can_only_read_is_no_bucket` in `tests/cluster/node/test_status_of_links.py`.
