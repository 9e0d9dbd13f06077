# A checkpoint's ancestry was not read back

**Found by** the test of changing machines, on a loaded machine. No release had it.

**It showed** as three members that waited for an operator after a clean restart.

**Cause.** The new ancestry was written to checkpoints, and dropped when one was loaded. The simulator has disks of its own, and most tests end before their first checkpoint, at one minute.

**Fix.** It is loaded.

**Test.** `test_a_checkpoint_keeps_the_voters_and_the_ancestry`.
