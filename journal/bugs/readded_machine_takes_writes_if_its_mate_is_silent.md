# Three faults while a machine is added

**Found by** a model that tested [the wait of an added machine](adding_a_machine_to_one_zone_stops_writes_and_reports_losses.md). None loses data, and each ends when the other nodes have restarted.

**How it showed.**
1. A machine that 0.5.0 had retired was added again with its old folder, while its zone's other machine was paused. It took writes, which that one then called absent.
2. A machine was added beside one that was full, or retired in the same edit. While the second old node was down for its restart, no write landed. The wait caused this.
3. A node with the old file could neither write nor look up while another node was down, though other nodes could.

**Cause.** 1: a folder that has joined asks its zone once, and takes silence for yes. 2: the newcomer declines, and its zone has no stand-in. 3 was not traced. The zone that grew probably serves other parts of the index.

**Fix.** For the first, a folder counts as known only if it records that it held copies under its last cluster file. Those of 0.5.0 and earlier record nothing, so they wait once, as an empty disk does.
To wait on silence at every restart would stop a zone's writes beside a dead machine. None was built for the others: to let the newcomer take writes in the second would bring the wrong answer back.

**Test.** The last three in `tests/cluster/node/test_added_machines.py`. Two were expected to fail.

**Since 0.7.0** no edit of the file changes the machines, so that code and its tests are gone. [Commands](../changing-machines.md) do it, and `test_changing_machines.py` and `test_edited_files.py` keep the point.
