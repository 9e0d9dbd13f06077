# `cluster up` of a copied folder gives the running original

**Found by** a model that tested the operator's tools.

**The promise.** `cluster up DIR` starts that folder's nodes, and its `cluster.json` has their URL.

**How it shows.** With no fault. Stop a cluster, copy its folder, and start it again. `cluster up COPY` then prints "Serving at", and exits with 0. But the URL leads to the original. A forced delete and a `gc` that were meant for the copy took the original's only branch.

**Cause.** The copy has the same ports and secrets, so its nodes cannot listen. `Local._await_serving` asks only the ports, where the original answers, and returns before it looks at its own processes.

**Script.** `scripts/cluster_up_of_a_copy_gives_the_running_original.py`.

**Fix.** `up` counts only an answer from a process of its own folder. `add`, `retire` and `replace` refuse a folder whose ports only others answer.

**Test.** `tests/cluster/node/test_folders_of_operators.py`.
