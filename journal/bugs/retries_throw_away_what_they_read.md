# A bulk merge starved while calls were being lost

**Found by** the simulator, in seeds 17 and 21 of `test_shared_notes.py`.

**How it showed.** With 2% of calls lost and processes crashing, a merge got no answer in 200 tries.

**Cause.** Any lost call ends a try, and several steps kept nothing for the next. A new process's index read the log's blocks in turn, and dropped them all if one failed. That ended 84 and 94 of the 200 tries. A lost poll of a lease ended 20 and 11. Each try also read every revert's op record again.

**Fix.** A read of the log fetches its blocks together, and gives those before a failure. A lost poll only ends the wait. A short history is read a generation at a time, the store's secret once, and reverts' commits are remembered. With the loss forced to 2%, none of 12 seeds needed over 43 tries.

**Test.** Those two seeds, and `tests/simulation/test_flaky_log.py`.

## It came back

Whenever a change shifted the schedules, another seed starved, since the cause stood: a try of n reads ends with a chance of 0.98ⁿ. Seed 0 of `test_nor_is_one_lost_by_a_backup` needed 181 tries for one merge.

**Fix.** A read of the refs or of an object that fails within a second, with no answer, is asked twice more (`storage/rereading.py`). A slower failure is an outage, and is reported at once. That merge now takes 4 tries, and the worst of eight seeds 10.

**Test.** `tests/simulation/test_lost_reads.py` loses each read of a cold merge in turn.
