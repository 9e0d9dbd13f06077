# `copy` led to refusals and conflicts that one store would not have (partly open)

**Found by** the search in `tests/client/admin/two_stores.py`.

**How it showed.** The lab changed a value twice. A laptop did the same, and changed it once more. The lab's next pin conflicted with that.
And if one pin had brought a removal, which the laptop then undid, the next pin with that removal was refused for the laptop's later work.

**Cause.** The net difference wrote the last value beside the repeated commits, as a revision that the lab never had. The refusal did not know that the branch had seen that very removal.

**Fix.** The net difference's values are written after the merge with the repeated commits, so only those that are still lacking are new. A repeated removal's message names its commit, and a branch that has it is passed.

**Open.** A write is still dated at its copy, and rows still go twice where their order needs it. In 150 histories of 22 steps, 10 ended in a conflict that one store settles, and 7 in a refusal for later work.
A time is a place in the store's log, so no client can give one.

**Tests.** `test_a_later_pin_adds_no_revision_that_the_lab_lacks` in `tests/client/admin/test_copy_keeps_pasts.py`, the test after it, and the expected failure before it.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Its rules define this outcome, so it is no longer held to one store's.
