# An older pin that was sent late made the next pin drop a correction

**Found by** a model that tested [the fix for such pins](older_subset_sent_second_never_gets_its_detach.md), which brought it. No release had it.

**It showed** when the lab changed a value from 1 to 2 and back between the two pins, and the laptop set it to 2 on the newer one. The next pin's merge made it 1, without a word.

**Cause.** The laptop's revision was the same as the repeated one, which the repeated change back superseded.

**Fix.** That fix is undone.

**Test.** `test_an_older_pin_that_was_sent_second_leaves_work_on_the_newer_one_alone` in `tests/client/admin/test_copy_finds_twins.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
