# One check came to run on every front

**Found by** a model that checked a large store after a power cut in a move.

**It showed** as a `check` that never ended. All seven fronts grew by hundreds of megabytes, until the cluster passed its cap on memory.

**Cause.** A large epoch stalls a front for seconds. The client then polled another, which began the same check, and none was ever dropped. Each made the others slower.

**Fix.** Fronts meet on the board (`engine/coordination/long_jobs.py`). One runs the check, and any other that is polled waits for its report. It takes over if the first fails, or is silent for 5 s more than it has worked, and at most 45 s, which is what a killed front now costs. A check that nobody has polled for 90 s is dropped. A more patient client was not built, since its threads share connections, and a proxy may spread its polls.

**Test.** `tests/simulation/test_one_check_at_a_time.py`. The storms missed it because each of their checks asks one process.
