# A node called itself whole beside objects from before a deletion

**Found by** the suite: `test_restored_names.py` failed once, on a starved machine, and passed in 16 reruns.

**How it showed.** Three nodes deleted 20 objects and stopped. Older `objects/` folders were put back beside the newer `repair/`, and one lacked the 20. That node called itself whole, and never fetched them.

**Cause.** Its keeper had seen the deletion, and its peers had stopped before theirs did, so their feeds did not offer the names again. Its cursors were past them.
The receipt should have shown that the catalog was not these objects'. But a receipt that was one behind passed, to allow for a crash between saving the catalog and leaving the receipt. And a deletion did not renew it.

**Fix.** The new receipt is left before the catalog is saved, and the old one removed afterwards, so a catalog can demand exactly its own. A keeper that has seen a deletion renews the receipt as it next saves.
That costs three syncs for each scan that saw a deletion, and one more for each taking of notes. The first guess, that the short run took no receipt, was wrong: it took one, which the allowance forgave.

**Test.** `tests/cluster/replicas/test_older_objects.py` forces the order. The test that found it is unchanged.
