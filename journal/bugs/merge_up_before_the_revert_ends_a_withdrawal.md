# A merge up before the revert ends a withdrawal

**Found by** a model that tested the clients and connectors.

**The promise.** A merge is a `Conflict` between a branch that has a withdrawal, and one that ended it only by reverting a merge down.

**How it shows.** A team's branch that began empty merges `main` down, with a withdrawal, and is merged up. It then reverts that merge down, and is merged up again. The sample is back on `main`, with no `Conflict`.
Without the first merge up, or for a fork of `main`, the last merge is refused.

**The cause.** This is what the fix of [a wider case](reverted_merge_down_ends_a_withdrawal_unless_forked.md) left. By reading, `renewals._ended` asks `routes.held_apart` once `main` descends from the merge down, and that still knows a merge down only by `lineage.comes_from`.

**Fix.** A merge that asks about routes now takes any merged branch but a fork for a trunk.

**Test.** `test_nor_does_one_that_was_merged_up_in_between`, in `tests/behaviour/test_anothers_withdrawal.py`. [The script](scripts/merge_up_before_the_revert_ends_a_withdrawal.py) first showed it.
