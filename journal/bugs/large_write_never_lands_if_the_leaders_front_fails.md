# A large write never landed while the leader's front was faulty

**Found by** a model that tested recent changes on a cluster. No release had it.

**How it showed.** The leader's node had a paused front, or no link to the bucket, and kept the lead. A large attach to a busy branch, through a healthy node, never landed.

**Cause.** Each try was [handed to the leader's node](slow_follower_stops_all_merges.md). The first front did the work itself only if it got no connection. Any later failure went to the client, whose retry went the same way.

**Fix.** After any error from its deputy, and from the other nodes that it then tries, the front does the work itself (`engine/operations/allowance.py`). If the deputy did record an outcome, the op id finds it.

**Cost.** The write first waits for the deputy to fail, and may be planned in vain on two more nodes. Its reservation then has no cap, even on a slow node.

**Test.** `test_it_lands_without_a_deputy_too` and the next, in `tests/simulation/test_slow_planners.py`, and `test_a_third_node_stands_in_for_the_leaders_but_only_briefly` in `tests/cluster/front/test_deputy.py`.
