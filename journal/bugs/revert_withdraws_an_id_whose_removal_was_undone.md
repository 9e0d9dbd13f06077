# A revert withdrew an id whose removal was undone

**Found by** a model that tested merges and undoing.

**How it showed.** A `remove` was reverted, and then the import. The corrected import was refused as withdrawn.

**Cause.** Any removal in a cell that had ever had a withdrawal was one too.

**Fix.** The revert of a withdrawal puts it in the past. A revert withdraws if the state that it goes back to was withdrawn. One that an earlier release made leaves the mark, as it did.

**Test.** `tests/behaviour/test_undoing_asks_revisions.py`.
