# One long or slow upload kept other tokens' out

**Found by** a model that tested stress.

**How it showed.** An attach of 6 MB waited for all of another token's import of 30 million ids, or, on a small disk, for a slow link.

**Cause.** One large write holds three quarters of the gate, and none over 4.7 MiB fitted the rest or the spare room. Slow bodies went to disk only with 2 GiB free.

**Fix.** A token that holds nothing may bring in one upload as a guest, within 768 MiB of real cost. The room that spooling leaves shrinks with the disk. Both attaches take 0.1 s.

A write of over 256 MiB never fitted that room. Such writes now share another, as large as the largest write's cost, while the machine and its cgroup have twice the memory that all at the gate may need. A fixed share of the memory was not built: with six fronts on 32 GB it would admit hardly any.

**Cost.** A front may take 768 MiB more, and 6 GiB more where that is spare.

**Test.** `tests/cluster/front/test_neighbours.py`.
