# Reverting a job that took a refusal's advice empties the trunk

**Found by** a model that tested the refusal of restores on a subset's branch.

**How it showed.** A job of a split's branch merged the subset's source, as the refusal advised. That brought the held-out rows, so the job's merge was reverted. The branch's merge into the trunk then removed those rows there.

**Cause.** The advice. The revert breaks no law: it had the rows, and removed them, as on any branch. The refusal of merges into a subset's branch gave the same advice, as did that of reverting a subset.

**Fix.** The refusals and the manual now say to restore or merge on the branch that the subset was made from, and to make the subset again. The manual says what reverting a merge of the source does.

**Tests.** The two `test_the_advice_on_a_refused_...` in `tests/behaviour/test_removals_before_a_subset.py`.
