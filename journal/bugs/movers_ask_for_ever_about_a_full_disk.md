# Movers asked for ever about all that waited for a full disk

**Found by** the simulator's new check that calls stay level under a lasting fault.

**It showed** with one of five disks full. The calls of 30 s rose from 379 to 1,855, and to 3,545 three minutes later.

**Cause.** Every object that a spare held for the full machine was looked up on all machines in each pass, only to find again that there was no room.

**Fix.** A mover remembers an epoch that was crowded out whole. It tries again once its objects, the map or the team change, once a full machine has more room, or after 15 minutes. The calls stay at 950.

**Test.** `tests/simulation/test_levels_under_faults.py`. The storms missed it because they end their faults, and count no calls.
