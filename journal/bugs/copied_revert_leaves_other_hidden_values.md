# A copied revert of earlier work leaves other hidden values (open)

**Found by** the search in `tests/client/admin/two_stores.py`, in about 2% of its histories.

**It shows** when a row is restored in the other store. If the revert took a value, the value of the row's earlier payload is gone there. If it took a row with its keys, those keys return there.

**Cause.** A commit from before the last copy has no image to revert, so its revert is repeated from the diff. A detach also takes the values of earlier payloads, and a removal only hides keys.

**Why it is open.** It was found too late to test a fix, and none was tried. The first needs a detach of one payload's value. The second needs the diff of detached values for reverts that remove rows.

**Test.** The last expected failure in `tests/client/admin/test_copy_keeps_pasts.py`.
