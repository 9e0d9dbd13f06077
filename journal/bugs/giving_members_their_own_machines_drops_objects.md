# `storage = false` on serving members made their objects missing

**Found by** a model that tested the operator's tools.

**How it showed.** The manual advised it. After three restarts a pin could not be read, while `status` said that all were up.

**Cause.** Such a node starts no object server, so its copies left with no hand-over. Removing entries of several zones did the same.

**Fix.** A node that holds objects refuses `storage = false`, and [the others refuse](../changing-machines.md) a file that drops several zones' copies. The manual retires the objects first, which takes a second round of restarts.

**Tests.** `tests/cluster/node/test_harmful_changes.py`, and the "own machine" cases of `test_procedures_and_partitions.py`.

**Since 0.7.0** no edit of the file changes the machines, so that code and its tests are gone. [Commands](../changing-machines.md) do it, and `test_changing_machines.py` and `test_edited_files.py` keep the point.
