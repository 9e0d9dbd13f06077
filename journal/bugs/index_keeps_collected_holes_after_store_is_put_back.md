# After a store was put back, an index lacked the recovered branch

**Found by** a model that tested for lost data.

**How it showed.** A branch was deleted and collected, and the folder put back to recover it. A reader whose index lay in `TMPDIR` read its values as null, and its ids as absent.

**Cause.** Anchors tied the index to the log's entries, but not to which of them were erased. A run leaves out an erased segment for good.

**Fix.** Each run carries a checkpoint for each segment, 0 for one that it left out. Before a process uses a file that it did not write, it compares the run's newest entries, and each stretch with a 0, with the log. The anchors are gone.
A process that stays open has the same holes in memory. So if it has not looked at the refs for 10 s, it goes on only if they remember its last mark, and else opens the store again.

We thought of counting erasures in the refs. Two timelines reach the same count.

**Cost.** A run has 8 more bytes for each segment. A process's first look-up reads each block of the log in which the index has a hole. Runs of 0.5.0 are made again once, with a warning.
[A witness](../an-index-that-starts-at-any-age.md) has since removed the first two costs. A process that sleeps through more than 32 stamps loses its caches, and on a node it restarts.

**Test.** `tests/index/test_other_logs.py`, and `test_a_process_that_slept_while_the_store_went_back_and_caught_up_forgets_it` in `tests/identity/test_last_moments.py`.
