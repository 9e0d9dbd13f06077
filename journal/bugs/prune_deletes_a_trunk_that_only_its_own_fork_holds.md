# A trunk counted as merged by a distant fork of its own

**Found by** a model that tested the core.

**How it showed.** A subset was pinned from a commit id of `main`, and `main` was merged into a branch of it. `branch prune` then deleted `main` without force. So it did with the ninth fork in a chain that starts at a commit id.

**Cause.** A fork was known by its ref's `origins` or its commit's `forks`. A ref that is made from a commit id has no origins, and `forks` stops at a subset and after eight lines.

**Fix.** `engine/history/lineage.py` goes on from where `forks` stops. It needs nothing new in the store, so it is right for branches that earlier releases made. Giving such a ref origins would not be.

**Cost.** For a holder that is a fork, one read of a ref, once in each process. Behind eight lines, a search along first parents.

**Test.** `tests/behaviour/test_what_is_merged.py`.
