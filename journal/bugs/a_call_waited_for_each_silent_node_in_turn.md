# A call waited for each silent node in turn

**Found by** a model that tested the reads of the unreleased work. 0.7.0 has it too.

**It showed** on a simulated clock as a call of 9.5 s with four of nine nodes silent, and 27.5 s with seven of 15.

**Cause.** The client's patience grew with each timeout, and it knew nothing of the nodes that it had not tried.

**Fix.** While it bears a second silent node, it checks all the others, at most once in 10 s, and retries at one that answered. The slowest call takes 2 s. [The first account](../unreleased/bugs/waits_meant_for_one_node_were_spent_on_several.md) has the cost: a few more tries a minute while all nodes are silent.

**Test.** `test_no_call_waits_for_more_than_two_nodes_of_a_silent_minority`, in `tests/client/http/test_nodes.py`.
