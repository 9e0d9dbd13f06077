# How a reverted merge was judged depended on a collection, or on the depth of a fork

**Found by** a model that tested merges, and reduced by another. 0.5.0 has both.

**How it showed.** A branch reverted a merge that another branch had made, and that other was deleted. The merge's source was a `Conflict` before `gc()`, and merged with `suppressed=2` after it. Some merges went the other way.
After such a revert, a source that merged into a target eight forks deep was refused by one nine forks deep.

**Cause.** Whether a source is refused depends on the reverted merge's commit, and on who descends from what. Nothing kept that commit, and the rules had a second answer for when it was gone.
`descent.follows` read only a commit's `forks`, which name its nearest eight lines.

**A wrong guess.** A search that collected between the steps found nothing in 250 histories, because the process still had the commit in its cache. With the caches emptied, it found the fault within 50.

**Fix.** No answer reads what a revert does not keep.

- Since 0.6.0, a revert that changes what may be merged lists the reverted commit's pack in its `packs`, which marks and backups follow. So a deleted branch's history is kept up to such a merge.
- An earlier revert keeps only its own history. A merge outside that is never read, collected or not. Sources that have the merged commit are then refused, until the revert is reverted. A merge that came by way of another branch is in the history, so its revert is judged as before.
- `follows` goes on through `lineage.landmarks` wherever eight lines do not reach back to the commit that is asked about.

**Not chosen.** Keeping an old revert's merge needs a link that may dangle, in the marks of `gc`, `check` and backups, which all take a missing pack for a loss. And where 0.5.0 has collected the merge, the facts are gone.

**Tests.** `tests/simulation/test_history_after_a_collection.py`, and `test_the_answer_after_a_revert_of_another_branchs_merge_is_the_same_at_any_depth`.
