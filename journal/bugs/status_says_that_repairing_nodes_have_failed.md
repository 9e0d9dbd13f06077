# `status` said that requests wait while nodes only caught up

**Found by** a model that tested the operator's tools.

**How it showed.** After a restart every node was `repairing` and served, but `status` said that too many had failed, and that requests wait.

**Cause.** It had one sentence for any negative `spare_failures`.

**Fix.** If `repairing` is the only fault, it says so. `spare_failures` is as before.

**Test.** `test_nodes_that_only_catch_up_are_not_said_to_have_failed` in `tests/cluster/node/test_status_of_faults.py`.
