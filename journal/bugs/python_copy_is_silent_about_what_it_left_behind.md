# `Store.copy` was silent about what it left behind

**Found by** a model that read the known issues. They said that the command reports a removal or correction that a copy cannot carry. 0.5.0 was silent in both.

**Cause.** Only the command read the lines `Left behind by the copy` in the new pin's message.

**Fix.** `Store.copy` gives the command's words in a `UserWarning`, at a rerun too. It does not raise: the pin exists and can be read, and a sample that was added and removed between two pins would stop programs that worked with 0.5.0.

**Test.** `test_a_program_is_warned_of_what_the_command_says` in `tests/client/admin/test_copy_leaves_behind.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
