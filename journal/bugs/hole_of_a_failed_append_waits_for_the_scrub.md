# The hole that a failed append left waited for the scrub

**Found by** a model that read the code.

**How it showed.** An append to an object log failed after the ends of a record had reached the disk. The node listed that copy, so it fetched no other, and `status` counted it.

**Cause.** A keeper hashes new records only once for each start, to find what a power cut tore.

**Fix.** Whoever sees an append fail notes for repair each of its records that the log lists.

**Cost.** None. If that note cannot be written either, the scrub finds the hole.

**Test.** `test_a_failed_append_that_leaves_a_record_with_a_hole_is_wanted_at_once` in `tests/storage/test_log_faults.py`.
