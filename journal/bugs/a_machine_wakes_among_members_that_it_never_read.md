# A machine wakes among members whose clocks it never read

**Found by** a model, by reading. It was shown with false clocks, and not on real nodes.

**It showed** as calls and reads that passed after a suspension, if one member had been down since the process started, and another was since gone.

**Cause.** A member with no earlier reading counted as proof that this machine had not slept.

**Fix.** Its wall clock [must be like the others' last readings](../noticing-a-suspension.md#members-that-were-never-read).

**Test.** `test_no_read_is_served_after_a_suspension_among_members_whose_clocks_were_never_read`, and those after it.
