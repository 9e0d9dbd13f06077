# A fork that has a reverted merge's source is let in

**Found by** the model of the fault test, in the record of three nodes under seed 9001. 0.6.0 gives the same answer.

**How it showed.** A job was merged into two trunks. A third branch merged the right trunk, and the left trunk later reverted that merge. A fork of the left trunk, which had merged the right one too, then merged with the job's rows `suppressed`.
The model demands a `Conflict`. The revert stood and the rows were counted, so nothing returned or vanished unseen.

**Cause.** The merged commit was itself a merge. The engine asked by which way the fork first had its *content*, which is through the left trunk, and that is spared. The model asks by which way it had that *commit*, which is directly.

**Fix.** The model was right: the fork is the merged commit with further commits, and did not get it through the reverted merge. `_Route` had two tests of "has the work", by content and by commit, and now has the second alone.
The model had let a reverted merge of a merge or a subset go either way if it brought no value. It now demands one answer there too.

**Test.** The last in `tests/behaviour/test_reverted_merges.py`, and `tests/faults/test_ways_of_reverted_work.py`, which the old engine fails under 11 of 12 seeds.
Two earlier drafts of that, which chose their forks freely, found nothing in 53 histories. The fork must start before the trunk has the merge, and then take its source.
