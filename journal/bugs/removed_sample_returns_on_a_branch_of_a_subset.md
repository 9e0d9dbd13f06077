# A removed sample returned on a branch of a subset

**Found by** a model that tested the core.

**How it showed.** A sample was removed, a subset was pinned, and a branch was made from that. The merge of any older job, or a rerun of the import, brought the sample back with no word.

**Cause.** A subset holds nothing of an id that it leaves out, so not its removal either.

**Fix.** Where a branch has nothing for an id, a merge or plain import asks the sources of the subsets among its first parents (`engine/drafting/forgotten.py`). If a removal there keeps the row out, it is a `Conflict` that names the removal.
Nothing new is stored, so subsets read as before, and those of earlier releases are covered.

**Why a refusal.** Merging the subset into the older job must keep the sample, since a subset removes nothing. By law 3, the merge the other way cannot then succeed without it. So neither holding the removals nor suppressing the row is sound.

**Cost.** Such a merge needs the subset's source merged first, or the sample removed from the job. On a branch of a subset, new ids that have rivals take one more probe of the index. Any other fork reads one ref, once in each process, if its history has removals.

**Test.** `tests/behaviour/test_removals_before_a_subset.py`. The audit's model, the plain model and the laws' witness require the refusal in their random histories.
