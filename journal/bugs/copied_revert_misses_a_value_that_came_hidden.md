# A copied revert missed a value that came hidden

**Found by** the model that fixed [the other hidden values](copied_revert_leaves_other_hidden_values.md), when it tried that fix.

**It showed** when a row or its earlier payload was restored in the other store. A merge or revert from before the last copy had brought a value for it while it was hidden. That commit was then reverted. The other store still had the value, or had lost those of the row's other payloads with it.

**Cause.** The hidden cells of such a revert are taken from the reverted commit's diff, and from the values that it detached. Neither lists a hidden value that was added or replaced. Nor does a hidden value return if the revert gives its key another type, or if the other store never had its payload.

**Fix.** Before the copy is pinned, `require_no_missed_value` compares the standing values in both stores, for the samples of the reverted work that are hidden before and after the revert. A difference refuses the copy, and its branches are deleted.
A detach of that key in the source makes the two agree, so later pins are not stopped for good.

**Cost.** Two more diffs for each such revert, and some histories for each of those samples. The way on gives up that sample's values of the key. If the reverted commit is no ancestor and was collected, nothing is compared.

**Tests.** `test_a_revert_of_what_came_hidden_is_refused_until_the_key_is_detached` and the next, in `tests/client/admin/test_copy_of_reverts.py`.
