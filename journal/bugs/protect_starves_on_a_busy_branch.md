# `protect` and `delete_branch` starved on a busy branch

**Found by** a model that tested a busy trunk.

**How it showed.** `protect` took up to 22 s. In the simulator, beside one steady writer, both calls were overtaken 50 times and raised `Unavailable`.

**Cause.** Both swap the ref outside its queue, so each needed a moment with no landing between its read and its swap.

**Fix.** After two failures they post the notice that has queues wait, and delete it with their swap (`engine/branching/naming.py`). It is bounded as [any reservation](slow_follower_stops_all_merges.md) is.

**Cost.** The branch's writers then wait for about 0.25 s.

**Test.** `test_a_swap_outside_the_queue_gets_its_turn_on_a_busy_branch`, in `tests/simulation/test_slow_planners.py`.
