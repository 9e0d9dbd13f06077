# A revert overruled a later replacement

**Found by** a model that tested merges and undoing.

**How it showed.** A job wrote y. Others replaced that by z, and that by y. The job's revert took the last y. Reverting a detach likewise undid a later one.

**Cause.** A revert compared contents alone.

**Fix.** Where the content is equal and the revision is not, it [traces the cell](../undoing-asks-revisions.md) to the write behind it.

**Test.** `tests/behaviour/test_undoing_asks_revisions.py`.
