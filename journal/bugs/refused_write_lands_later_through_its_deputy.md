# A refused write lands later, through its deputy

**Found by** a model that tested the core.

**Promise.** After `InvalidInput`, or `Unauthorized` alone, nothing was written, and no try of that call lands later.

**How it shows.** A `remove` of two million ids, with no op id, goes to a follower while another writer keeps the branch busy. The follower hands it to the leader's node, which is then paused. An administrator protects the branch, and the call raises `Unauthorized`. The branch is unprotected and the node resumes: all two million rows go. It showed in both runs, on three nodes.

**Cause.** `here_or_by_deputy` in `engine/operations/allowance.py` swallows the deputy's `Unavailable` and serves the request again. `Deputy._hand_over` does the same between nodes. An unsaved refusal then reaches a client that knows of no unanswered try, and so bars none. A folder's errands turn such a refusal into `Unavailable`.

**Fix.** Once a deputy has failed, a refusal that is not recorded is `Unavailable`. The client then bars the earlier tries.

**Test.** `tests/client/test_refusals_are_final.py`.
