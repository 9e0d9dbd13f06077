# Work leaves a node whose links are cut

**Problem.** Failover went by pings. A node that answered its callers, but could not reach the leader or the objects, kept its work, and failed it slowly each time.
That stopped [a trunk](bugs/two_faults_of_five_stop_a_trunk_for_good.md), [enrichment](bugs/one_cut_link_stops_enrichment.md) and [`gc`](bugs/gc_and_check_stay_on_a_node_that_is_cut_from_the_leader.md).

**Choice.** A node that knows that it is cut off says so at once, and a caller remembers a node that did not know.

- A process is cut from the leader while a member names a leader that does not answer it. Its calls then fail in 0.05 s. In an election no member names one, so calls wait as before.
- A queue that is cut from the leader, the bucket or the objects of most zones declines proposals. That is an answer of its own, since after any other failure the proposal may yet land.
- A caller tries every home in turn. Those that failed come last for 10 s, but only if another then answered. So full disks everywhere, a bucket that is down or a lost object move no queue.

**Not chosen.** Neither was built.

- *The leader resigns.* It needs only its voters, and any member's home can run a queue. An election stops every operation, and would repeat if all nodes had the same trouble.
- *Members relay calls to the leader.* That mends cuts from the leader alone, and adds a hop to the rule that a commit is sent once.

**Cost.** Fronts learn singly, so two homes may run one trunk's queue for 10 s after a passing failure. They only lose swaps to each other. Quorums and acknowledgements are unchanged.
