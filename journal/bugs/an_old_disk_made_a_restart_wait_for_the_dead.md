# An old disk made a restart wait for the dead

**Found by** a model that tested the journal and the map.

**It showed** as a wait that `status` had ruled out, if one member had an old disk or had been paused.

**Cause.** Any intact journal that lacked an away mark cancelled it. `status` also showed marks before they were committed.

**Fix.** Only a later seat casts doubt on a mark, and `status` shows committed ones.

**Test.** `test_a_disk_from_before_a_death_holds_up_no_restart_without_the_dead`.

With the new rule, no state of the model is wrong in `vvvaa va 2 s` (141,033 states). Two members away with lost elections still did not finish, in 7 minutes.
