# A collection changed how a reverted merge was judged (open for earlier releases' empty reverts)

**Found by** a model that tested merges, and reduced by another. 0.5.0 has it too.

**How it showed.** A branch reverted a merge that another branch had made, and that other was deleted. The merge's source was a `Conflict` before `gc()`, and merged with `suppressed=2` after it. Some merges went the other way.

**Cause.** Whether a source is refused depends on the reverted merge's commit, and nothing kept that commit. The rules had a second answer for when it was gone.

**A wrong guess.** A search that collected between the steps found nothing in 250 histories, because the process still had the commit in its cache. With the caches emptied, it found the fault within 50.

**Fix.** A revert that changes what may be merged lists the reverted commit's pack in its `packs`, which marks and backups already follow. The second answer stays for reverts by earlier releases, whose merge may be gone. It refuses or counts, so nothing is left out unseen.
It now equals the first wherever the revert wrote anything, since its merge must then have brought work. In 376 random histories of such reverts, no merge differed after a collection.

**Open** for those of these reverts that changed nothing, and so keep nothing out. It takes a revert of another branch's merge, and that branch's forced delete. Only the merge says which name it was given, and whether its target had the work.
Where 0.5.0 has collected the merge, the facts are gone. Giving the second answer before a collection too would worsen every revert of a merge that came by way of another branch. Keeping the merge needs a link that may dangle, in the marks of `gc`, `check` and backups, which all take a missing pack for a loss. Neither was built.

**Cost.** A deleted branch's history is kept up to a merge that a living branch has reverted.

**Test.** `test_a_merge_is_judged_the_same_once_the_branch_of_a_reverted_merge_is_collected` in `tests/simulation/test_history_after_a_collection.py`. The expected failures are in `test_it_is_judged_the_same_if_the_reverted_merge_had_brought_nothing`.
