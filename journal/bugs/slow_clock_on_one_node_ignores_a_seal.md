# One node's slow clock made its queue ignore a seal

**Found by** a model that tested [the fix which brought it](reader_with_a_fast_clock_dates_all_later_commits.md). No release had it.

**How it showed.** The node with the queue had a slow clock, and a write stalled on its way there. `snapshot(at=)` gave one commit, and later another.

**Cause.** The queue judged by its own clock whether a seal was too far ahead.

**Fix.** In a cluster every seal comes from the agreed clock, so each is heeded, [unless it is an old one](future_seal_dates_all_later_commits_of_a_cluster.md). A proposal says so.

**Test.** `test_a_queue_with_a_slow_clock_heeds_a_seal_of_the_clusters` in `tests/simulation/test_late_stamps.py`. Its first version stalled before the stamp, and passed without the fix.
