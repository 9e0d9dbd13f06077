# Rerun of remove fails once its branch is deleted

**Found by** a model that tested the clients.

**Promise.** A resubmitted op id returns the original result, even after the branch is deleted, and `--op-id` makes a command safe to rerun.

**How it shows.** A shell job makes a branch, runs `remove` or `detach` on it, merges it and deletes it, each with an `--op-id`. Run again, the other three commands replay, but `remove` and `detach` end with status 1 and "there is no branch". Under `set -e` the job never reaches its later steps.

**Cause.** `cli/undo.py` calls `store.branch(name)`, which looks the branch up before the op id is sent.

**Fix.** The commands send the op id without looking.

**Test.** `tests/cli/test_cli_reruns.py`. [The script](scripts/rerun_of_remove_fails_once_its_branch_is_deleted.py) first showed it.
