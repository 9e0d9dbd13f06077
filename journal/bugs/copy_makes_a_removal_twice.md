# `copy` made a removal twice, for two pins that share it

**Found by** a search that sent a lab's pins to a laptop with no work of its own, beside the same work in one store.

**How it showed.** After a subset, a later pin of the trunk was refused for the laptop's "later work", or its merge conflicted, or a value that the lab had restored stayed away. If two branches' pins shared a removal and one had undone it, merging the other's copy removed the row again.

**Cause.** Neither pin is an ancestor of the other, so both copies repeat the same commits, and each removal gets a new name and time. The first copy's writes also passed for the laptop's own.

**Fix.** A write that came with another of the source's pins is judged by its time in the source, and by whether the new pin has seen it. 
A request now says which commit it `repeats`, and its removals are named after that. So all copies make the one removal, in any order and by any route. The net difference makes its removals commit by commit for this.
The step that merged earlier subsets into each new copy is gone.

Reusing the first copy's commits was weighed. It fails where a twin stands in for a job's base, or the first copy sent only a net difference.

**Cost.** A later pin takes a write for each commit that removed something. A repeated detach stores its cells, not just links. A removal that an earlier release copied has a random name.

**Tests.** `test_a_removal_that_two_branches_share_is_made_once`, `test_what_came_with_another_pin_is_not_the_laptops_later_work` and `test_a_removal_that_went_with_a_subset_is_undone_by_a_later_pin` in `tests/client/admin/test_copy_keeps_pasts.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Its rules define this outcome, so it is no longer held to one store's.
