# enrich does not count a dead worker's last batch

**Found by** the model that wrote the command, by reading.

**It showed** as too low a count at the end, if a worker died just after its commit.

**Cause.** A worker counted a commit once it had the answer.

**Fix.** It leaves each op id in shared memory first. At the end the command asks the store about the last one of each dead worker.

**Test.** `test_a_commit_counts_just_if_it_landed_though_its_worker_died`, in `tests/enrich/test_enrich_processes.py`.
