# While a machine was added, nodes with the old file called acknowledged data lost

**Found by** a model that followed the manual as an operator. 0.5.0 has the bug too.

**It showed** in a cluster of one machine, between the start of a second and the restart of the first. Through the first, reads and writes failed with "there is no object",
and `check` and `status` reported losses. Three and five zones did the same when several zones grew at once, or one grew while another was down. No bytes were lost.

**Cause.** The new machine counted as its zone's copy at once. The zone's old machines were whole under their own layout, and so vouched that the object was absent.

**Fix.** A machine that may be new to its zone declines puts, and the rest of the zone stands in (`cluster/node/arrival.py`). That ends when no node that answers lacks it in its file,
and its whole zone, or a majority of zones, have answered: no older file can then get a majority of zones to vouch. A writer tries any number of stand-ins that decline.
When no good copy is found, `check` counts a node with another layout as not heard.

**Cost.** A new or empty machine takes no writes until the others have its file. They may fill its zone's old machines meanwhile.
A node that shares its zone starts up to a second later if another machine of the zone is silent. A zone of one machine is not affected.

**Tests.** `tests/cluster/node/test_added_machines.py` and `tests/cluster/replicas/test_newcomers.py`.

**Rejected.** If the old nodes merely stopped vouching, they could still not read the new objects, and one that was paused would not know to stop.
If the new node waited before it served, the manual's wait for `up` would never end.

**Leads, from reading only.** Each needs a second fault in the few seconds before repair spreads a copy.

- A machine that was replaced by another `host` boots again. Its layout equals its successor's, so one may take a write that the other denies.
  To decline there would stop a zone of one machine, and so cost the quorum during the restarts.
- `storage/securing.py` counts copies that a newcomer has fetched towards a majority.

**Since 0.7.0** no edit of the file changes the machines, so that code and its tests are gone. [Commands](../changing-machines.md) do it, and `test_changing_machines.py` and `test_edited_files.py` keep the point.
