# After `copy`, a reverted import counts as a withdrawal

**Fixed since.** The store itself now knows a withdrawal from a revert, a copy carries which it is, and the import asks. Both tests pass. What follows is of 0.6.0.

**Found by** a model that tested the fixes to withdrawn clips. 0.5.0 does not have it.

**How it showed.** The lab copies a pin, reverts the merge of some clips, and copies another. An import of those clips in the receiver reports them as removed, with status 1. `--replace` stores them under their mistaken ids. If the second pin is a subset, that is refused too, as it is for any removed clip with keys on a subset's branch, though the message advises it.

**Cause.** By reading: a copy writes the revert as a plain removal, which `Held._withdrawals` takes for a withdrawal. It shows since imports [keep a removed clip out](withdrawn_clip_returns_by_a_plain_import_of_its_folder.md), also on a subset's branch.

**Tried.** A copy's removal said in its message that it repeats a revert, and the import believed that. Whole pins then imported rightly, but a subset did not.
Worse, a clip that the lab had named in a `remove` after the revert came back in silence. That `remove` changes no cell, so no diff lists it, and no copy carries it. It was not kept.

**What another try needs.** A request that lists the ids which a commit removed again, so that a copy can carry those first.

**Test.** An expected failure in `tests/corpus/test_corpus_after_a_copy.py`. `test_a_withdrawn_clip_stays_out_beside_reverts` there shows what a fix must keep.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
