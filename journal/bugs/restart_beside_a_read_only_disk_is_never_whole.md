# A node that restarts beside a read-only disk does not become whole

**Found by** a model that recorded five nodes under faults. The run failed for it, though nothing was lost and no answer was wrong. 0.5.0 was not tried.

**How it showed.** Failed syncs left one node's ext4 read-only, and its processes ran on. Another node restarted, and stayed `repairing`, so `status` allowed no failure. Killing the read-only node freed it at once. After all four sound nodes had restarted, that no longer helped, since no majority was whole.

**Cause.** By reading: `Follower._fetch_spares` waits for two more scans of every node that answers, and a read-only node can save none. Only a cluster with spares takes that path.

**Fix.** That wait only saves copying, so it may end at any time. A node that answers, and for 4 s neither offers more nor finishes, now counts as silent.
The other idea was that a node whose keeper has failed should refuse its feed. Then nobody could fetch the good copies that it lists, and it would miss a keeper that hangs.

**Test.** `test_one_of_five_becomes_whole_while_another_answers_but_can_save_no_scan`, in `tests/cluster/replicas/test_repair.py`.
