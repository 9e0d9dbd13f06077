# A copied revert of earlier work left other hidden values

**Found by** the search in `tests/client/admin/two_stores.py`, in about 2% of its histories.

**It showed** when a row was restored in the other store. If the revert took a value, the value of the row's earlier payload was gone there. If it took a row with its keys, those keys returned there. Hidden values that it restored or changed back were not carried.

**Cause.** A commit from before the last copy has no image to revert, so its revert was repeated from the diff. That shows no hidden value, and a detach takes those of all payloads.

**Fix.** Only a revert can change one payload's value, or a hidden one. So `undoing.py` makes the opposite change on a spare branch, where the row has that payload, and reverts that commit on the copy's branch. The hidden cells come from the reverted commit's diff. Values that were hidden already when that commit detached them come from their samples' histories.

A refusal was weighed. The revert stays in the history, so it would stop every later pin of that branch.

**Cost.** The values that such a revert took are written once more, on the spare branch. Where they are hidden, their payloads are sent again, [if the target has had them](copied_revert_sends_audio_that_was_replaced_before_the_first_pin.md).

**Still open.** [A value that came hidden](copied_revert_misses_a_value_that_came_hidden.md).

**Test.** `tests/client/admin/test_copy_of_reverts.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Its rules define this outcome, so it is no longer held to one store's.
