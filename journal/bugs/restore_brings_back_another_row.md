# A restore or a replace brought back another row

**Found by** a model that tested merges and undoing.

**How it showed.** `restore=True` gave junk that another branch had reverted, or the row from before a redaction. `replace=True` mixed a reverted import's columns into a new row.

**Cause.** The starting row was found by following whichever parent had any removal.

**Fix.** Only a restore of a withdrawn id starts from a removed row, and it [traces the cell](../undoing-asks-revisions.md) to the one that the withdrawal took.

**Test.** `tests/behaviour/test_undoing_asks_revisions.py`, and `tests/laws/test_what_a_client_sees.py`.
