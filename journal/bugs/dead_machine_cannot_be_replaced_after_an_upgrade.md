# A dead machine cannot be replaced after an upgrade from 0.4.0

**Found by** a model that tested upgrades before 0.8.0. An upgrade to 0.7.0 passes, and so do those from 0.5.0 and 0.6.0.

**Promise.** `replace` gives a dead node's place to an empty one. It is refused only if that may drop the only copies.

**It shows** if one of three nodes is dead during the upgrade. After `recover --without`, the other two serve. But `replace` says "node3 may have the only copies of some data, since node1, node2 lost objects". They lost none.

**Cause, by reading.** `Catalog._begin` notes a disk as emptied if its objects have no receipt, and releases before 0.5.0 left none. The note stays until the node is whole, which takes the dead machine's word.

**Fix.** A disk without receipts has lost nothing if that release left it whole, and it has every epoch that its catalog listed.

**Test.** `tests/simulation/test_room_for_moves.py`. [The script](scripts/dead_machine_cannot_be_replaced_after_an_upgrade.py) first showed it.
