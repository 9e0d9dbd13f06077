# A seal from a fast clock dated all later commits of a cluster

**Found by** a model that tested [the fix which brought it](slow_clock_on_one_node_ignores_a_seal.md). No release had it.

**How it showed.** A folder was asked about a time by a clock that was a year fast, and was then restored into a cluster. Every later commit was dated a year ahead.

**Cause.** A cluster heeded every seal, but seals outlive restores and corrections of clocks.

**Fix.** It does not if the planner already saw a seal that was far ahead of the agreed clock.

**Test.** `test_but_not_one_that_a_fast_clock_left` in `tests/simulation/test_late_stamps.py`.
