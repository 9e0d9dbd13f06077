# `status` said for good that too many nodes had failed, after damaged audio was replaced

**Found by** a model that tested recent changes. No release has it.

**How it showed.** Every copy of a part was damaged, and the operator replaced its rows. All nodes stayed `repairing` with `spare_failures` at -2, though every request was served. So no change of machines could end.

**Cause.** A zone counted as failed for any missing copy, even one that no repair can fetch.

**Fix.** A keeper reports how many of its missing copies are `beyond_repair`, which it knows once every node has shown that it has no intact one. They still count in `MISSING`, but fail no node.
`status` says so on a line of its own and allows no failure, since each damaged copy may hold the last of some pages.

**Cost.** A keeper cannot tell a part that a ref shows from one that only history names. So `spare_failures` stays at most 0 for as long as such a part is kept.

**Tests.** `test_an_object_beyond_repair_fails_no_node_and_allows_no_failure` in `tests/cluster/node/test_status_of_faults.py`, and one in `tests/cluster/replicas/test_lost_copies.py`.
