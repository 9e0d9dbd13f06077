# Retiring two machines of three left one copy, which `status` called safe

**Found by** a model that tested the operator's tools.

**How it showed.** Two nodes dropped all their objects. `status` allowed a failure, and `check` found nothing short.

**Cause.** The file had only to leave one, three or five zones. Placement then counted those that stayed, and `status` all of them.

**Fix.** Every zone must keep a machine that does not retire. A cluster cannot be shrunk to fewer zones, other than by a backup and a restore.

**Test.** `test_no_zone_can_retire`, in `tests/cluster/node/test_harmful_changes.py`.

**Since 0.7.0** no edit of the file changes the machines, so that code and its tests are gone. [Commands](../changing-machines.md) do it, and `test_changing_machines.py` and `test_edited_files.py` keep the point.
