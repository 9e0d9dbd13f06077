# A holder crawled through segments that had been collected

> **Not released.** This is about the work in `experiments/unreleased.patch`, and names its files.

**Found by** emptying every index folder of seven busy nodes. For a while the holders took in three segments in half a second.

**Cause.** Writes that are retried while a share is lost leave twins, which the collector soon frees. A holder that had already read their entries fetched the first of each family, found it gone, and stopped at the next. So each twin cost a round. No answer was wrong.

**Fix.** Once one known entry turns out to be collected, the holder reads the log again.

**Test.** `test_a_holder_passes_quickly_over_retries_that_were_collected_after_it_read_the_log`: 2 fetches, for 76.
