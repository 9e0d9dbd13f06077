# Moving the member of a single zone stopped the cluster, and then deleted its journal

**Found by** a model that tested the operator's tools.

**How it showed.** The new member waited for ever, and the manual's last step deleted the only journal. Retiring the first machine ended in the same wait.

**Cause.** A new member gets its journal from a leader, and with one zone the old member was the only one.

**Fix.** The manual moves `journal/` by hand, with both nodes stopped. Until then [both refuse the file](../changing-machines.md). So does a member that finds another running with a journal. A file that retires the only member is refused, unless it says `refs = true`.
A hand-over by the nodes would have needed a change of quorum from one to one, for a step that takes seconds by hand.

**Tests.** `test_one_zone_keeps_its_objects_and_its_journal` in `tests/cluster/node/test_harmful_changes.py`, and the first case of `test_procedures_and_partitions.py`.

**Since 0.7.0** no edit of the file changes the machines, so that code and its tests are gone. [Commands](../changing-machines.md) do it, and `test_changing_machines.py` and `test_edited_files.py` keep the point.
