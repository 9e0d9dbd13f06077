# A refused write landed when a paused queue woke

**Found by** a model that tested the changes to the cluster.

**It showed** with the leader's `home` process paused, and the trunk protected meanwhile. The job got `Unauthorized`, and its row landed later. 0.5.0 has the same code.

**Cause.** The front sent its proposal to a second home, took "stale" for "nothing was done", and refused the next attempt. The client never learnt of the try in doubt.

**Fix.** That answer is now `Unavailable`, so the client [reports no refusal as final](refused_write_lands_later.md). While a home fails over, a stale plan costs a retry by the client.

**Test.** `tests/simulation/test_cut_links.py`.
