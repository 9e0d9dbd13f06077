# `status` called a disk full after a failed call

**Found by** a model that read the changes to moves.

**It showed** in two replacements, as disks with ample room that "take no more".

**Cause.** A mover kept one list for machines without room and machines whose calls failed.

**Fix.** It keeps two, and `status` has words for each.

**Test.** `tests/simulation/test_commands.py`.
