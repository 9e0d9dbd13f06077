# A fork that has a reverted merge's source is let in (open)

**Found by** the model of the fault test, in the record of three nodes under seed 9001. 0.6.0 gives the same answer.

**How it showed.** A job was merged into two trunks. A third branch merged the right trunk, and the left trunk later reverted that merge. A fork of the left trunk, which had merged the right one too, then merged with the job's rows `suppressed`.
The model demands a `Conflict`. The revert stood and the rows were counted, so nothing returned or vanished unseen.

**Cause.** By reading: the merged commit was itself a merge. The engine asks by which way the fork first had its *content*, which is through the left trunk, and that is spared. The model asks by which way it had that *commit*, which is directly.

**Fix.** None was tried. A fault run can fail on this until one of the two changes.

**Test.** The last in `tests/behaviour/test_reverted_merges.py` is expected to fail.
