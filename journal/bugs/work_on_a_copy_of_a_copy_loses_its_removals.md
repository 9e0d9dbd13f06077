# Work on a copy of a copy lost its removals

**Found by** a model that tested the changes to `copy`.

**It showed** when a pin went from a lab to a server, and on to a laptop. Work that went straight back merged without its removals and detaches. So did the lab's later pins on the laptop.

**Cause.** A copy's message names the commit of each store on its way, but only the last was read.

**Fix.** All are read, and a direct twin goes first. The message keeps the first store's commit and the last three, however long the user's text is. The note that a copy lacks corrections names them too.

**Test.** `test_a_copy_of_a_copy_is_a_twin_of_the_original` and the two after it, in `tests/client/admin/test_copy_finds_twins.py`.

**Since 0.7.0** [a copy carries content, not history](../copy-carries-content.md), and the replay and some tests named here are gone. Nothing above is open.
