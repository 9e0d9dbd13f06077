# An upgrade stopped a cluster whose member had once held objects

**Found by** a model that tested upgrades from 0.5.0, before 0.6.0 was released.

**It showed** in a healthy cluster where a member had been given `storage = false`, as 0.5.0's manual said. That node refused to start, and a cold start waits for every member.

**Cause.** 0.5.0 left the old copies on the disk. The [new refusal](giving_members_their_own_machines_drops_objects.md) took them for copies that were about to be dropped.

**Fix.** A node refuses only if `machines.json` shows that it had storage at its last start. Otherwise it starts, keeps the files, and logs how to hand them over.

That let through a `storage = false` which was set in the same step as the upgrade, with whatever copies only those machines had. So the nodes that keep their storage now compare the layout under which they were last whole.
They refuse if the machines that have lost their storage since may hold the only copies.

**Test.** `tests/cluster/node/test_leftover_objects.py`.

**Since 0.7.0** no edit of the file changes the machines, so that code and its tests are gone. [Commands](../changing-machines.md) do it, and `test_changing_machines.py` and `test_edited_files.py` keep the point.
