# A wiped note stops an upgrade

**Found by** a model that tested the operator's tools.

**It showed** after a power cut soon after the nodes of 0.5.0 became whole. The upgrade said that the cluster file has other storage nodes, and every node exited.

**Cause.** Those releases write `repair/whole` in place, with no sync. An empty one was taken for the digest of other nodes.

**Fix.** One that is empty, or all zeros, counts as absent. That node then cannot notice an edited cluster file, as after the deletion that its message advised. By reading, the other small files of a node are synced, checksummed, or ignored when they do not parse.

**Test.** `test_a_note_that_a_power_cut_wiped_stops_no_upgrade`.
