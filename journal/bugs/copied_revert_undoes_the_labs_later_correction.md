# A copied revert undid the lab's later correction

**Found by** a model that tested the changes to `copy`.

**How it showed.** A laptop replaced x by y, and reverted that. The lab then replaced x by y. After a copy and a merge the lab had x, where one store gives a `Conflict`. A repeated removal took later work in the same way. No release had this.

**Cause.** A revert was repeated as a replacement, though it also removes. And a repeated removal is dated at the copy, so all the lab's work seems earlier.

**Fix.** A commit records which commit it reverted, and the copy reverts that one's image. If it has none, the revert is repeated as a removal and a write. No client can date a removal, so returning work is refused if a branch of the target shows what it removed, and wrote that later by the two stores' clocks. That costs a diff of each commit that the target's branches have had since the first removal. It looks at every branch, since it cannot know which will be merged into.

A first attempt knew a revert by `Commit.removed`, which is 0 for the revert of a replacement. A second knew it by its default message, so one with a message of its own won over the same work done between the copy and the merge. A third could not tell an earlier release's revert with a message from a change back, and it still won. The source is now asked whether such a commit made a removal in one of the cells that it changed, which only a revert does. That takes one request, and was also tried on stores written by 0.4.0 and 0.5.0.

**Test.** `test_a_revert_that_would_take_later_work_is_refused_until_it_is_settled`, the two after it, and `test_a_removal_is_refused_if_the_lab_wrote_that_very_value_later`, in `tests/client/admin/test_copy_loses_nothing.py`. `test_an_earlier_releases_revert_with_a_message_spares_work_after_the_copy` in `test_copy_keeps_pasts.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Its rules define this outcome, so it is no longer held to one store's.
