# A reverted merge down ends a withdrawal, unless the branch is a fork

**Found by** a model that tested the clients and connectors.

**The promise.** A withdrawn id returns only through someone who saw that and said so. The changelog says that a merge is a `Conflict` between a branch that has a withdrawal, and one that ended it only by reverting a merge down.

**How it shows.** A team's branch begins empty, as any that `import --into` makes, and is merged with `main` both ways. A third branch withdraws a sample, and is merged into the protected `main`.
The team merges `main` down, reverts that merge, and is merged up. The sample is back on `main`, with no `Conflict`. Had the team's branch been forked from `main`, the merge would be refused.

A fork can do it too: revert the merge down, revert that revert, merge up, revert the second revert, and merge up again.

**The cause.** `routes.held_apart` knows a merge down only by `lineage.comes_from`. Otherwise it starts with the merged commit as visited, so `main` yields even for a withdrawal that another branch made.

**Fix.** The merged branch yields only if it is a fork of the one that merged it. Between unrelated branches nothing tells up from down, so that is refused. The fork's way worked because any later withdrawal counted as the renewal. Now only one that a merge made does, or one that was restored.

**Test.** `tests/behaviour/test_anothers_withdrawal.py`. [The script](scripts/reverted_merge_down_ends_a_withdrawal_unless_forked.py) first showed it.
