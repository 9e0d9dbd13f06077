# One fast clock ruled the collector

**Found by** a model that tested clocks and zones.

**It showed** as a forced delete that was freed a day early, and beside a bucket as no collection at all.

**Cause.** Turns, forced deletes, parking and the week for replaced blocks went by one machine's clock.

**Fix.** They go by the cluster's time. While that is in doubt, a forced delete is `Unavailable`.

**Test.** `tests/simulation/test_collectors_clock.py`.
