# A branch of a subset lacked the past of the rows that were left out

**Found by** a model that tested the core. 0.5.0 has it too.

**How it showed.** On such a branch, reverting an earlier removal restored the row without its keys. And an older job's merge brought the replaced version of a row that the filter left out, until the subset's source was merged too.

Reading the code showed more of the kind. `replace=True` restored a row without its keys or its other columns. A merge of the source removed the reverted row again. An older job brought values that had been detached or replaced.

**Cause.** A subset holds nothing of those ids. Only [removals of rows](removed_sample_returns_on_a_branch_of_a_subset.md) were asked of its source, and only to refuse.

**Fix,** in `engine/drafting/forgotten.py` and `revivals.py`.

- A write that gives a removed id a row starts from the source's cell, and the ordinary rules decide. A revert does the same for a row that the filter left out.
- It is refused if that id and payload had keys, even detached ones, for which the branch has nothing. [Copying them](revert_on_a_subsets_branch_detaches_the_trunks_values.md) was worse than the bug.
- A merge is refused if it offers a row or value that would not stand in the subset's source. Leaving it out would break law 3. That holds also where an earlier merge has brought a part of the cell's past, and so does the refusal of a plain import.
- A branch of the same subset is spared for values and for rows that the filter left out, since a direct write of those is accepted too.

**Cost.** To restore a sample with keys, the branch must merge the subset's source. A new row under a removed id brings the removal with it, so on a protected branch it takes the right to replace.
While neither side has all of the subset's source, a merge from elsewhere looks up each of its values there, and takes none in bulk.

**Tests.** `tests/behaviour/test_removals_before_a_subset.py`. The three models demand the same in their random histories.
