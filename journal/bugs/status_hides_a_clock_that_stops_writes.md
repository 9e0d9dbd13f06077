# `status` and `/health` showed nothing while a wrong clock stopped every write

**Found by** a model that tested [the refusal of a doubtful time](restarted_node_takes_one_slow_clock.md), which caused it. No release has it.

**How it showed.** One clock was 5 s fast, another node dead, and both survivors' fronts restarted. No write landed, but both were `up`, and only the client's error named the cause.

**Cause.** Only the callers of the clock saw its doubt.

**Fix.** Such a node fails `/health`, logs the cause, and counts itself as failed in its own `status`. Another node's `status` does not ask it, but allows no failure then, since a member is away.

**Test.** `tests/cluster/node/test_status_of_clocks.py`. The same model found that the changed test of clocks no longer caught a front that follows a lone voter, which it does again.
