# One slow node held back a trunk's merges while it planned a removal

**Found by** a model that tested a cluster under faults.

**How it showed.** A starved follower planned the removal of one row. All merges into that trunk stopped for 6 to 27 s, though none went through it.

**Cause.** A plan that proves stale twice gets a reservation, which lasted 2 to 16 times as long as its last attempt. A slow node still renews its lease, so nothing ended that early.

**Fix.** A reservation lasts 2 s at most. If a stale retry took over 1 s to plan, or eight tries have failed and the next needs more, the front sends the request on to the leader's node, under the same token and op id
(`engine/operations/allowance.py`, `cluster/front/deputy.py`). There it has no cap, so a large merge still lands. That node is not slow for long, since a starved leader resigns. With the starved follower, the longest gap fell from 4.7 s to 0.2.

| not built | why |
| --- | --- |
| A cap alone | An operation that needs longer would never land. |
| A retry that examines only what overtook it | It would be shorter, but still as slow as its node. |
| A refusal that sends the client elsewhere | The client may know only that node. |

**Cost.** Large work that is overtaken twice starts again on the leader's node, with cold caches and a second copy of its request in the first front's memory. Each front hands over four at a time.
A reservation still grows with the work.

If [the leader's front fails it](large_write_never_lands_if_the_leaders_front_fails.md), two other nodes try it. In 0.7.0 they had the cap, and dead ones counted, so a node that was 30 times slower still did any work of over a second. Now they must answer, and get a quarter of the reservation that the sender would need. So it holds a branch for long only if they are about as slow, or out of its reach.

**Open.** If no other node can land it, the reservation still grows with its holder's slowness. An expected failure shows that. No rule for reservations alone can give both a bound and no livelock:

- A commit names its parent, so its writer must read the head, build on it and swap it. Say that this takes the slow process a time T, which a starved process can make as long as it likes.
- Any other commit within that time fails the swap. Beside a steady writer, that writer either waits for T once, or the slow one never lands.
- A smaller plan or a retry that examines less only shortens T. Waiting between tries only chooses when the others wait.

So another process must do the work, as [those of a folder now do](slow_process_starves_or_holds_a_folders_branch.md). Ending the slow process ends its reservation within 10 s.

**Test.** `tests/simulation/test_slow_planners.py` and `tests/cluster/front/test_deputy.py`.
