# A merge left work out and counted nothing

**Found by** a model that tested merges and undoing.

**How it showed.** A fork overwrote a job's values, and its merge was reverted. The job's own merge then brought nothing, with every count 0.

**Cause.** Only content that the revert itself had removed was counted.

**Fix.** A cell also counts if the reverted merge brought it already superseded or removed.

**Test.** `tests/behaviour/test_undoing_asks_revisions.py`, and `tests/laws/test_what_a_client_sees.py`.

**Cost.** A merge whose source lacks such a revert reads the revisions that the reverted merge brought, or its own cells if those are fewer.
