# `status` allowed a failure while an existing etcd was down

*Superseded: [elections need no etcd](../elections-without-etcd.md). The code and tests named here are in release 0.6.0.*

**Found by** a model that tested the operator's tools.

**How it showed.** With `[etcd]` stopped, all nodes were `up` and one more could fail. Stopping the leader's node then stopped the cluster.

**Cause.** Nothing called an existing etcd between elections.

**Fix.** For `status` and `/metrics`, each member sends etcd a transaction whose put is never run (`Arbiter.rehearse`). A read would not do: an etcd that is out of space still answers reads.

**Cost.** An entry in etcd's log for each member that is asked, at most once a second.

**Test.** `test_an_existing_etcd_that_is_full_or_down_allows_no_failure` in `tests/cluster/node/test_status_of_links.py`.
