# `status` allows a failure beside a node that needs a restart

**Found by** a model that tested the operator's tools.

**It showed** after a running node's folder was renamed. On an idle cluster `spare_failures` stayed 1, and one failure then stopped large writes. `cluster start` said that the node was serving. [The script](scripts/status_allows_a_failure_beside_a_node_that_needs_a_restart.py) shows both.

**Cause.** Its processes still answered, and nothing counted what its supervisor waited for.

**Fix.** Its `blobs` and `refs` count as stopped. `start` and `up` say that it waits for a restart.

**Test.** `test_a_node_that_needs_a_restart_does_not_serve_though_all_its_processes_answer`.
