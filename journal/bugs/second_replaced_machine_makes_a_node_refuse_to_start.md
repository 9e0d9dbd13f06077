# After a second machine was replaced, a healthy node refused to start

**Found by** a model that tested changes of machines, before 0.6.0 was released.

**It showed** when two dead machines of different zones were replaced by the manual, however far apart. The third node said that both "would leave with copies".

**Cause.** A node's keeper strikes out a machine that has gone once the rest are whole. It looked the dead machine up by name, found its successor, and waited for that to be empty.
A node that was admitted on another's word also needed that word at each later start.

**Fix.** Only a machine that is still in the file answers for itself. The note in `machines.json` has the file that was admitted last, and the node may always start with that one.

**Cost.** None.

**Test.** `tests/cluster/node/test_replaced_machines.py`.

**Since 0.7.0** no edit of the file changes the machines, so that code and its tests are gone. [Commands](../changing-machines.md) do it, and `test_changing_machines.py` and `test_edited_files.py` keep the point.
