# `status` allows a failure beside a node that needs a restart

**Found by** a model that tested the operator's tools.

**It showed** on three idle nodes. One's data folder is renamed, with a link in its place. `status` says that it waits for a restart, and yet that the cluster can take one more failure. After that failure, a write of 3 MB is `Unavailable`. `cluster start` says that the node "is serving", and neither it nor `up` restarts it.

**Cause.** `NodeReport.is_failed` ignores that wait. The node counts as failed only after it has missed an object. `Local._await_serving` looks only at the vote and `/health`.

**Fix.** None yet.

**Test.** [The script](scripts/status_allows_a_failure_beside_a_node_that_needs_a_restart.py), also with `--start`.
