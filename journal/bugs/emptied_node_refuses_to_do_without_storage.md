# An emptied node refused to do without storage

**Found by** a model that ran the whole suite.

**It showed** before any release, once, in a cluster of one zone whose member was restarted the moment that it had handed over its objects.

**Cause.** A node notes twice a second which retiring machines are empty. One that was stopped sooner asked its own stopped process, and took the silence for copies.

**Fix.** It looks at its own disk.

**Test.** `test_a_node_that_was_stopped_the_moment_it_was_empty_can_do_without_storage` in `tests/cluster/node/test_harmful_changes.py`.

**Since 0.7.0** no edit of the file changes the machines, so that code and its tests are gone. [Commands](../changing-machines.md) do it, and `test_changing_machines.py` and `test_edited_files.py` keep the point.
