# A branch whose head was lost could not be deleted

**Found by** a model that tested mix-ups. 0.5.0 has it.

**How it showed.** A branch was deleted by force and collected, and older metadata was put back and accepted. Deleting it again was `Unavailable`, so `branch list`, `check` and every backup failed for good.

**Cause.** Even a forced delete read the head, to record what had become of the branch's line.

**Fix.** If a commit that it needs is lost, a forced delete records the line as unheld, with the merges that the metadata knows and no depth. A listing that fails names the branch.

**Cost.** A branch that was merged into that line at an unknown depth may count as unmerged.

**Test.** `tests/simulation/test_deleting_lost_branches.py`.
