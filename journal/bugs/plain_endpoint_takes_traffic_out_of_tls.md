# An `http://` endpoint took traffic out of TLS

**Found by** a model that listed the promises, as a disagreement between two pages.

**How it showed.** The manual promises that all traffic is TLS unless every node is on loopback. A cluster file with an `http://` bucket or etcd on another host was accepted, so samples crossed the network in the clear.

**Cause.** Only the key `tls` was checked.

**Fix.** Such a file is refused, before the node touches its data. So is a plain endpoint on loopback behind a proxy that is not.

**Cost.** A server with no TLS of its own, such as Garage, needs a proxy in front of it, or a tunnel on each node. The first idea was to narrow the promise to the nodes' own traffic, which was the weaker reading.

**Test.** `test_a_mistake_is_named`, in `tests/cluster/settings/test_cluster_file.py`. It reads the file only: no node was started with one.
