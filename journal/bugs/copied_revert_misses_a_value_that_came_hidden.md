# A copied revert misses a value that came hidden (open)

**Found by** the model that fixed [the other hidden values](copied_revert_leaves_other_hidden_values.md), when it tried that fix.

**It shows** when a row or its earlier payload is restored in the other store. A merge or revert from before the last copy had brought a value for it while it was hidden. That commit was then reverted. The other store still has the value, or has lost those of the row's other payloads with it.

**Cause.** The hidden cells of such a revert are taken from the reverted commit's diff, and from the values that it detached. Neither lists a hidden value that was added or replaced. If the reverted commit is unknown, or was collected, no hidden cell is found either. Nor does a hidden value return if the revert gives its key another type: the spare branch cannot take it, and trying had the pin refused.

**Why it is open.** The fix that was tried covers all that a diff can list. The rest needs a diff of hidden values, with their payloads, from the engine. A refusal was [undone](refusals_of_copies_stopped_ordinary_work.md), since it stopped pins whose merges were right. The copy compares the standing values of those samples in both stores, and the command ends with status 1 if they differ.

**Test.** The first expected failure in `tests/client/admin/test_copy_of_reverts.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Its rules define this outcome, so it is no longer held to one store's.
