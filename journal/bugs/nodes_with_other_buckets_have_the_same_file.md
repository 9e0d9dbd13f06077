# Nodes with different buckets counted as having the same cluster file

**Found by** a model that read the code. Every release lets such nodes run.

**How it showed.** Nodes whose files differed only in `[s3]` or `[etcd]` had `same_file`, and `status` allowed a failure. An empty bucket is refused for its lack of marks, but a copy has them, so each node would write to its own.

**Cause.** The digest of a file covered only its machines.

**Fix.** `status` compares a second digest, which covers the etcd's endpoints and the bucket's endpoint, name and prefix. The first stays, since nodes have saved it. A node refuses to start while another runs with a different bucket or prefix.

**Cost.** Nodes that reach one bucket by different endpoints now allow no failure. They still start, since nothing shows whether two endpoints are one server.

**Tests.** The last two in `tests/cluster/node/test_status_of_links.py`.
