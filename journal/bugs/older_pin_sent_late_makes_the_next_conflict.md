# An older pin that was sent late made the next pin conflict

**Found by** a model that tested [the fix for such pins](older_subset_sent_second_never_gets_its_detach.md), which brought it. No release had it.

**It showed** when a laptop worked on the newer pin, on a cell that the lab had changed between the two. The next pin conflicted, or its copy was refused.

**Cause.** The repeated commits gave the newer pin's values second revisions, which the laptop's work had not superseded.

**Fix.** That fix is undone.

**Test.** `test_an_older_pin_that_was_sent_second_leaves_work_on_the_newer_one_alone` in `tests/client/admin/test_copy_finds_twins.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. A needless conflict can remain after an older pin.
