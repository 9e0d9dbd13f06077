# A restarted node stamped commits by one member's slow clock

**Found by** a model that recorded a load under clock faults. 0.5.0 has it too.

**How it showed.** One member of three was an hour slow, and another was restarted. Its first write was stamped before it was sent, so `snapshot(at=)` held a later row for good, and an answer about a past time changed. With the third node dead, that lasted.

**Cause.** A new front polls before its own node answers. It heard one right clock and one slow one, and took the earlier, on the ground that an early stamp does not spread. That was a guess: a right and a fast clock look the same.

**Fix.** While the time could be anywhere in a range of over 2 s, the front gives none. Its writes and its questions about a time are `Unavailable`, with the cause, and clients go to other nodes. A front that already knew the time keeps it.
After a plain restart beside a wrong clock, that costs up to a second. With a wrong clock and a dead member of three, a restarted node takes no writes until either is mended, where it used to guess.
Counting the front's own clock as its node's vote would mend only the first case.

**Test.** `test_a_new_front_gives_no_time_until_it_can_tell_which_clock_is_right` in `tests/simulation/test_cluster_time.py`. It replaces three cases that demanded the guess, and that passed only because their wrong clocks were fast.
