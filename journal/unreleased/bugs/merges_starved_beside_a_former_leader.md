# Merges starved beside a former leader

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

**What happened.** On 13 machines at 1,200 cycles a second, a busy leader resigned, and its successor led within 0.1 s. Yet the merges that were already queued on the old leader's node took 3 to 4 s. No answer was wrong.

**Why.** Any node may land merges, and two that do so only lose swaps to each other. The queue beside the new leader won every time, until the old one's patience of 2 s ran out.
Fronts did leave the old queue, but only if they had found the successor while the leader was silent. A leader that answered "not leading" was forgotten first, and its queue with it.

**Why no test saw it.** The tests kill or pause a leader, or load it so lightly that the old queue soon wins a swap.

**The fix.** A call that waits at a queue remembers who led when it was made, and moves on once its process knows of another, however it learnt that. `test_merges_that_wait_beside_a_leader_follow_its_successor` shows it.
