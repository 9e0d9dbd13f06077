# Prune deletes a branch that was just made again

**Found by** a model that tested the core.

**Promise.** `branch prune --older-than` deletes only branches that have been idle that long.

**How it shows.** Between the prune's listing and its delete, a restarted job deletes its old untouched branch, and makes it again at the same commit. The prune deletes the new one. No commit is lost, but the job has no branch to write to.

**Cause.** `delete_merged` in `client/admin/pruning.py` tells branches apart by their heads alone.

**Fix.** The delete also names the time at which the branch was last updated.

**Test.** `tests/client/test_refusals_are_final.py`.
